# Catching up made replayed late clicks too old, and the time ran before `found` (K110)

**Found by** the independent check that followed up other checks' leads, made by a model.

**How it showed.** After a restore 26 h past the snapshot, one sender repeated 21,000 confirmed clicks in their order of arrival, beside live traffic. About 400 were `too_old`, two fifths of the late ones.
And when two nodes started 90 s before the third, the time had run for those 90 s by `found`, so 100 clicks that had come 23 h 59 min late were too old.

**Cause.** A step went 23.5 h past the oldest click on offer. A sender that waits on `retry` has yet to offer the late clicks of its next requests, and the step left them 30 minutes where they need 6 h.
The earlier tests' backlogs were sorted by event time, which no real one is. The clock resumed on a majority, while `found` waits for all nodes.

**Fix.** A step goes at most 17.5 h past the cluster time and past a backlog's front; see [the decision](../../decisions/2027-01-09-time-after-an-outage.md).
A restored node whose time has never run keeps it at the snapshot's until it hears of a leader of the control shard, or of a node whose time runs.

**Costs.** A stop of three days takes five steps of a minute, where it took four. Two tests of `ClockCatchUpTest` had the old step in them: one asserted it, and one leapt 18 h within seconds.

**Tests.** `BacklogTest.afterAStopEveryBacklogIsTakenWholeWithNoOperator` and `NodeClockTest.aRestoredClustersTimeStandsUntilItIsFounded`. Both of the check's scripts pass with and without their controls.
