# A drain waited for a hung voter once the lead was with a newer replica

**Found by** the independent check of the fixes, made by a model.

**How it showed.** Node 3's data disk hung. A node was added and node 1 drained, which [worked](2027-01-07-hung-disk-blocks-a-drain.md). Another was added and node 2 drained, which stood still.

**Cause.** A leader excused a voter that stores nothing only if it had itself heard that voter serve. A replica that began after the hang never had.

**Fix.** The voter says so itself, by a flag in each of its letters: it has served, or has stood still for 10 s. The leader remembers nothing. 62b83da masks the flags that it knows, so the format is the same. A hung voter of that release is waited for, as it was then.

**Test.** `MembershipTest.aHungDiskHoldsUpNoDrainUnderALeaderThatCameLater` in the simulation, which failed before.
