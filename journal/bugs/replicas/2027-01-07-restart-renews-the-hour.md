# A restart gave a node that is cut off a new hour

**Found by** the independent check of the fixes, made by a model.

**How it shows.** `admin` is revoked while a node is cut off. After [an hour](../access/2027-01-07-cut-off-node-honours-tokens.md) that node refuses it. Restarted, it honours it for another hour, though alone it can do little with it.

**Cause.** The hour is counted from the start, and nothing of it is saved.

**Fix.** The node saves each whole minute for which it has been cut off in `seen-cut-off`, and a restart goes on from there. Status and health still answer. The time for which it was stopped doesn't count,
so a cluster that was off for a day starts as before.

**What lost.** Forgetting `seen-tokens` when the hour ends: the operator could then not ask the node for its status. A mark at the hour's end alone: restarts within the hour would still renew it.

**Test.** `TokenCacheTest.aRestartGivesANodeThatIsCutOffNoNewHour`.
