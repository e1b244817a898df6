# A revoked token still acted

**Found by** the independent check of the clients, made by a model (K13).

**How it showed.** Send a request's head, have the token revoked, then send the body: 200. A revoked operator made itself a new operator token 8 s
later, and a revoked fraud token voided a click after two minutes. An unfinished head leaves no trace, so a holder could always keep one open.

**Cause.** The token was checked once, from the head, so that a stranger's body is never kept. Nothing looked again.

**Fix.** The same mistake had four places, and each now checks:

- A write, when its body is whole and its turn in the pipeline has come.
- A read, when it has its room, which may take 5 s.
- Each further step of a read (`Call.whileWanted`). A download may be read slowly for hours, and each page is fresh data.
- The control shard's leader, before it logs a token's creation or revocation. The asking node may be one that the revocation did not reach.

My first fix checked a read's steps only where it asked a shard. The independent check of the fixes, made by a model, then got the rest of an archive file with a revoked
token, since that route asks a node. Every piece of every download is now a step.

**What lost.** I first wanted the last check in `apply`, where it can't race with the revocation. But a node of the last release applies the same entry
without it, and the two would hold different tables. What remains is a creation that is logged within milliseconds of the revocation, and that `token list`
shows. The leader can't check `admin`, since a creation doesn't say which cluster's admin token asked.

**Cost.** A second SHA-256 of the token for each request, and one for each step of a read.

**Tests.** `RevocationTest`, and `TokenTableTest.aRevokedOperatorChangesNoTokenThoughItsNodeHasNotHeard`.
