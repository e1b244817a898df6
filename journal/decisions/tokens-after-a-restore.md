# A restore suspends the backup's tokens

**Problem.** A revocation that follows the last snapshot is lost with the cluster, so a restore revived the token. Release 0.3.0 only
[printed a warning](../bugs/backups/2027-01-07-restore-revives-tokens.md). A leaked operator token is a likely reason for needing a restore at all.

| option | verdict |
|---|---|
| Revoke all of them | Safe, but up to 400,000 advertisers and every sender need new secrets in the middle of an outage |
| Revoke what a later snapshot shows as revoked | Nothing shows the revocations after the last one, which are those that matter |
| Let `gap --accept` accept them too | The order is wrong: senders need their tokens to repeat the gap's clicks, before the gap is accepted |
| **Suspend all, until one command accepts those that have not been revoked** | Chosen |

- A suspended token gets 503, not 401. Senders drop or park clicks on 401, and repeat them on 503.
- The state is one number: how many of the table's changes came from the backup. Marking each token would have rewritten the table's files, which backups
  compare to tell that a cluster continues a snapshot.
- A suspended operator token doesn't count as "another operator token". Otherwise revoking `admin` would have left nobody who could accept.
- A node reads changes in pages, and each page carries the present number. Believing it on the first page would have revived, for a moment, a token whose
  revocation was on the second. So an acceptance counts only with the last page.

**Cost.** A restore has one more step, and takes no clicks from the old senders until it is done.

**Tests.** `TokenTableTest`, `TokenCacheTest`, and `BackupAndRestoreTest` on a real cluster.
