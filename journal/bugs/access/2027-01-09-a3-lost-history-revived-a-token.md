# Lost history revived a revoked token, though a node still had the revocation

**Found by** the review of what 0.4.0 admits (A3). 0.3.0 had [fixed it](2027-01-07-revocation-lost-in-a-fork.md), and 0.4.0 deleted that fix and its test along with the automatic rescue of clicks.

**How it showed.** A token was revoked, and the control shard then lost that history. The node that still had it returned, took the leader's checkpoint, and the token worked for good.

**Cause.** Only click replicas kept what they dropped. A node's cache of tokens also forgot all that it knew once it saw another history.

**Fix.** The control shard has an `OrphanScanner` whose rows are revocations, so all four ways of dropping a history keep them. The node sends them with `tokens.revoke-again`, which every leader since 0.3.0 knows.
`TokenCache` does the same for tokens that the new history still honours, since a node with no control replica may be the last to know.

**Why by itself, when clicks wait for an operator.** A late click or void changes a bill. Nothing undoes a revocation, so none can be late, and [a refused one is never logged](../lost-history/2027-01-07-refused-revocation-rescued.md).
One that a failover cut short takes effect too, which its answer, `unknown`, allows.

**Not chosen.** Comparing from the end, as for clicks. An operator may have repeated only the last revocation, and the search would stop there.

**What is left.**

- The token works until the node is back, and for some seconds more. A node with no control replica forgets at a restart.
- Credits, rules and old clicks have [their own page](../clients/2027-01-09-a3-lost-history-dropped-credits-and-rules.md).

**Tests.** `ForkTest.aRevocationOfTheLosingHistoryStands`, from the log and from a checkpoint, and `TokenCacheTest.aRevocationThatTheControlShardHasLostIsPassedOn`.
