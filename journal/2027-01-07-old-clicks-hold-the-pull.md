# A steady share of old clicks held the cluster time back for good

**Found by** the independent check of the fixes, made by a model, as a suspicion. A test confirmed it.

**How it showed.** After an outage, over a hundredth of the clicks were always about a day old. The time stopped 23.5 h past them, so every live click got `retry` until an operator confirmed the time.

**Cause.** The pull waits for [a sender that works through its backlog](2027-01-07-backlog-lost-to-the-pull.md), and took any old clicks for one.

**Fix.** A backlog catches up. If the time has gained less than a minute in 15, short of its goal, the old clicks no longer hold it.

**What lost.** Watching whether the old clicks themselves advance. Their sample jitters by minutes, while the cluster time only rises.

**Cost.** A sender that is a day behind, and gains less than a minute in 15, is passed. Its clicks get `too_old`, as they would have with no outage.

**Test.** `PullTest.aSteadyShareOfOldClicksDoesNotHoldTheTimeBackForGood`.
