# A long gap couldn't be replayed before it was accepted, and its credit was rejected (K109)

**Found by** the independent check of backups and buckets, made by a model.

**How it showed.** A backup at 19:00, the loss at 08:00, a restore at 09:00. The clicks of 08:00 got `retry`, and `clock --confirm` told the operator to have them sent first.
A credit that the old cluster had confirmed for that day was rejected for good, as `in_future`.

**Cause.** With a snapshot of over 12 h, `NodeClock` forbade every leap, which suits only a gap of under 5 minutes. `CreditJudge` took the cluster's day for today.

**Fix.** While the gap is open, an operator may confirm any time up to one step ahead, also one that is still short of the wall clock.
[The decision](../../decisions/2027-01-09-time-after-an-outage.md) says why traffic can't do it. A request with a credit for a day that only the wall clock has reached gets `retry`, as one with such a verdict does. So does its preview.

**Not chosen.** Accepting that credit at once would put it on an invoice for a day before the one that it concerns.

**Tests.** `BacklogTest.aGapOfAnyLengthIsTakenWholeBeforeItIsAccepted`, `NodeClockTest.anOpenGapLetsAnOperatorConfirmWhatLeavesItsLateClicksValid` and the two after it,
and `ClockLeapTest.aCreditForADayThatOnlyTheWallClockHasReachedWaits`. The check's script passes with and without its control.
