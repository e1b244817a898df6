# A steady share of old clicks holds the cluster time back for a day (open)

A24. **Found by** the independent check of the fixes, made by a model, as a suspicion. A test confirmed it.

**How it showed.** After an outage, over a hundredth of the clicks were always about a day old. The time stopped a step past them, so every live click got `retry` until an operator confirmed the time.

**Cause.** The pull waits for [a sender that works through its backlog](2027-01-07-backlog-lost-to-the-pull.md), and took any old clicks for one.

**A fix that was undone.** If the time had gained less than a minute in 15, the old clicks no longer held it. The independent check of that fix, made by a model, sent a backlog with a rush that could be sent no faster
than it had come. After 17 minutes the time leapt, and 2,597 clicks were lost to `too_old`. Watching whether the old clicks themselves advance lost too: their sample jitters by minutes.

**Why no rule is both quick and safe.** For any length of time, a backlog that gains nothing offers the very clicks that a steady share does. A rule that ends the hold by then loses that backlog, and one that doesn't holds the live clicks.
Both can't be taken at once: they are over 24 h apart, and a stamp makes only one of them valid. So the only choice is how long to wait, and [we delay rather than lose](../../decisions/2027-01-09-time-after-an-outage.md).

**Fix.** The wait is a day. Traffic has its rush once a day, so a sender that gains nothing in a whole day is slower than its own average traffic, and no wait would let it catch up.
`HeldTime` adds up how long the time has been held since its lag last shrank by 30 minutes. The lag only shrinks, so it doesn't jitter, and a new term doesn't lose it. After a day, the clicks that
keep the time from gaining one hour no longer count. Any others still hold it, and get a day of their own.

| option, none of them built | why not |
|---|---|
| Wait an hour or two | A sender with twice its average rate falls behind for longer in a day's peak |
| After the day, take one whole step | It passes a second, sound backlog that is only hours ahead of the steady share |
| Let go early if all the old clicks are under 24 h old | A backlog's rare late clicks, or its next rush, would be lost |
| Answer the passed clicks with `retry` | They never become valid, and would block their sender's live clicks |

**What remains.** Without an operator, live clicks wait that day. 0.4.0 did not wait for a share that is 17.5 to 23.5 h old. A share that is spread densely over hours is given up an hour a day.
A backlog that gains nothing for a day and would have drained later is now passed, and needs a backfill.

**Tests,** in `ClockCatchUpTest`. `aSteadyShareOfOldClicksDoesNotHoldTheTimeBackForGood` was expected to fail, and demanded an end within an hour. No rule can pass that beside
`aBacklogThatGainsNothingForAnHourStillLosesNothing`, so it now demands the stated day, with 25 h for it and two more cases. All six failed without the fix, as did `aSlowBacklogOutlastsASteadyShareThatIsGivenUp`.
`aBacklogThatGainsOnlyOverWholeDaysLosesNothing` and `daysWithNoClicksDoNotCountAgainstABacklog` guard against letting go too soon.

The day was not run on real nodes. A node whose clocks libfaketime ran 60 times as fast soon took itself for cut off.

**The changed test, judged by a model that did not write it.** It is weaker: 25 h where it had 1 h, under a name that it now passes. The old demand can't be met by any rule for the pull, since
`aBacklogThatGainsNothingForAnHourStillLosesNothing` offers the same first hour and demands the opposite, so replacing it was right, and the new one does prove that the hold ends. But it is not as strict, and dropping the mark hid an open bug.
Live clicks that wait a day with no operator are no recovery, 0.4.0 did not wait for a share of 17.5 to 23.5 h, and one way out is untried: [storing what a leap made too old as a backfill](../../decisions/2027-01-09-time-after-an-outage.md#options).
So the wait is in the known issues again, and `aSteadyShareOfOldClicksHoldsLiveOnesForUnderAnHour` has the old demand, expected to fail. The 25 h test stays beside it.
