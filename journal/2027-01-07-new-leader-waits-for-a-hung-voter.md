# A drain waits for a hung voter once the lead is with a newer replica (open)

**Found by** the independent check of the fixes, made by a model.

**How it shows.** Node 3's data disk hangs. A node is added and node 1 is drained, which [works](2027-01-07-hung-disk-blocks-a-drain.md). Another is added and node 2 is drained, which stands still: after 120 s
every shard still had four voters. With node 3 dead instead, it ends in under 30 s.

**Cause.** A leader excuses a voter that stores nothing only if it has itself heard that voter serve (`Membership.veterans`, kept in memory). A replica that began after the hang never has.

**Not fixed.** No fix has been tried, for lack of time.

**Test.** `MembershipTest.aHungDiskHoldsUpNoDrainUnderALeaderThatCameLater` in the simulation, expected to fail.
