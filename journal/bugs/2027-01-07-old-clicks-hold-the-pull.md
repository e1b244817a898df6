# A steady share of old clicks holds the cluster time back for good (open)

**Found by** the independent check of the fixes, made by a model, as a suspicion. A test confirmed it.

**How it showed.** After an outage, over a hundredth of the clicks were always about a day old. The time stopped 23.5 h past them, so every live click got `retry` until an operator confirmed the time.

**Cause.** The pull waits for [a sender that works through its backlog](2027-01-07-backlog-lost-to-the-pull.md), and took any old clicks for one.

**A fix that was undone.** If the time had gained less than a minute in 15, the old clicks no longer held it. The independent check of that fix, made by a model, sent a backlog with a rush that could be sent no faster
than it had come. After 17 minutes the time leapt, and 2,597 clicks were lost to `too_old`. That is worse than a hold, which an operator ends with `clock --confirm`. The two kinds of traffic look alike for as long as the rush lasts.

Watching whether the old clicks themselves advance lost too: their sample jitters by minutes.

**Why no rule can do it.** For any length of time, a backlog that gains nothing offers the very clicks that a steady share does. A rule that ends the hold by then loses that backlog, and one that doesn't holds the live clicks.
Both can't be taken at once: they are over 24 h apart, and a stamp makes only one of them valid. Only the operator knows which it is. `ClockCatchUpTest.aBacklogThatGainsNothingForAnHourStillLosesNothing` has the first hour of the test below, and the opposite demand.

**Looked at again** with [all the rules for a lag](../decisions/2027-01-09-time-after-an-outage.md), and left so: we delay rather than lose. Since a step is now 17.5 h, a steady hundredth that is all of one age holds the time from that age on.
Stragglers whose ages are spread still do so only from 23.5 h.

**Test.** `ClockCatchUpTest.aSteadyShareOfOldClicksDoesNotHoldTheTimeBackForGood`, expected to fail.
