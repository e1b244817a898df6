# The revoked admin token worked on a node without `seen-tokens`

**Found by** a reading of the journal, made by a model (S4). [Revocations that last](../../decisions/2027-01-06-revocation.md) admitted it.

**How it showed.** A node whose configuration folder is copied again from what `init` wrote has no `seen-tokens`. Until it reached the control shard's
leader it honoured the admin token for everything, revoked or not.

**Cause.** No file was taken for a founder's first start, where `status` must work to say why there is no quorum.

**Fix.** A founder and a node that lost the file can't be told apart, so both get only what the founder needs: `/v1/status` and `/v1/health`
(`Route.diagnoses`). Every other route answers 503 until the table is loaded.

**What lost.** Having `init` write the file changes nothing, as the copy would bring it back. A new state in the file would have been a new format.

**Cost.** At a node's very first start, the admin token gets 503 until the control shard has a leader. `/health/ready` waited for that already.

**Test.** `TokenCacheTest.aNodeThatLostItsFileLetsTheRevokedAdminTokenOnlyDiagnoseAndOnlyUntilItHears`.
