# A restart gives a node that is cut off a new hour (open)

**Found by** the independent check of the fixes, made by a model.

**How it shows.** `admin` is revoked while a node is cut off. After [an hour](2027-01-07-cut-off-node-honours-tokens.md) that node refuses it. Restarted, it honours it for another hour, though alone it can do little with it.

**Cause.** The hour is counted from the start, and nothing of it is saved.

**Not fixed,** and no fix was written. The node could forget `seen-tokens` when the hour ends. But it can't tell a cut from the loss of most nodes, and after a restart the operator could then not even ask it for
its status, just when that is needed. A fix needs a saved state between the two.

**Test.** `TokenCacheTest.aRestartGivesANodeThatIsCutOffNoNewHour`, expected to fail.
