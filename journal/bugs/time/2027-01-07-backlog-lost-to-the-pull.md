# The pull made a backlog too old (K9)

**Found by** the independent check of the clocks, made by a model.

**How it showed.** After a stop of three days, `import` of 8,640 clicks in order lost 4,843 to `too_old`. A `local` cluster lost a third.

**Cause.** The time leapt at once to the newest tenth, or on a `local` cluster to the newest click. `import` has 50,000 rows in flight, so the
older ones, which had got `retry`, were over 24 h old at their next try.

**Fix.** `Pull` keeps the goal, and goes there in steps. The time may be at most 23.5 h past the lowest of these in the last minute:

- the cluster time itself. Every refused click lies past it, whichever node refused it. This needs no new field in the heartbeat, which a
  list of each node's oldest refusal would;
- the oldest valid new clicks, so that live senders don't pull past one that is still working through its backlog. A hundredth may be older.
  With the exact oldest, stray dates at the edge of the 24 h would hold the time back for good.

A `local` cluster has the same rule, with the exact oldest. It reads a whole request before it moves.

**What failed.** A `local` cluster at first took a step every 5 s, to be quick after a weekend. The independent check of this fix, made by a model, lost half of a backlog
with a sender that retries every 20 s. A longer hold for refused clicks alone would be unknown to the other nodes, so the minute now holds everywhere.

**What remains.** A sender that is silent for over a minute, or is under a hundredth of the new clicks and has none refused, can be passed.

**Costs.** Each 23.5 h of an outage after the first take a minute. So on a `local` cluster the first click after a weekend now gets
`retry` for 2 minutes, unless the time is confirmed. `sendersThatShareALeapPullOnlyAfterFifteenMinutes` therefore gives its three days 6 minutes, not 2; its bound of 14 minutes stays, and it asserts the steps.

**Tests.** `ClockCatchUpTest.aBacklogOfDaysThatIsAllInFlightLosesNothing` and `liveClicksDoNotPullPastASenderThatIsStillWorkingThroughItsBacklog`.

## The pull that ended with a lag left

The same check suspected it, and `ClockCatchUpTest.pullingGoesOnWhileALagIsLeft` showed it: one old click began the day of pulling, and a sender that came
two days later got `retry` until an operator acted. The day no longer runs down while the lag is over 5 minutes. The cost: machines whose clocks
stay wrong after a full stop can be followed for as long as they do, if the senders come to share their time.
