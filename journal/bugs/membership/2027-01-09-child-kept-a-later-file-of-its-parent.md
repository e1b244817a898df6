# A child kept an archive file that its parent wrote after the fence

**Found by** the simulation's [new audit of what is left over](../replicas/2027-01-09-simulation-excused-failures.md): `GrowthTest`, seed 344. It was not run on real nodes.

**How it showed.** All three replicas of a child had a file of the parent's that none of their checkpoints named. Counts and seals were right.

**Cause.** The driver warmed the child from any checkpoint of the parent, also from one that a fence had overtaken. That names segments which are no part of the child's history.

**Fix.** `HandOverDriver.warm` skips a checkpoint that holds the child's seed. The opening copies what is needed. Files that 0.4.0 left this way are not deleted.

**Test.** `StoppedGrowthTest.aWarmingThatAFenceOvertakesLeavesNoLaterFileOfTheParent`, seen failing. Seed 344 passes too.

**A wrong guess.** The test first relied on the audit at the end, and passed without the fix. The file was gone by then, probably because the child had archived a segment of that number. So it looks just after the growth.
