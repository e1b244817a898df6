# Writes that kept failing held the cluster time for good

**Found by** the independent check of the last fixes, made by a model, by reading. The clock's model then showed it. It was not run on real nodes.

**How it showed.** After a stop of 3 days, one write failed each minute. The time took one step, and a day later still lagged by over 54 h. Live clicks got `retry` all that time.

**Cause.** Each failure began [`LeadWatch`'s two minutes](../voids/2027-01-10-pull-passes-a-waiting-backlog.md) anew, so the node kept the last bound that it knew. The day after which old clicks hold no more was counted only outside such doubt.

**Fix.** A node that has been held for a day with no whole view goes by the clicks that it is offered, until it has a whole view again or no lag. A backlog that it sees still holds it.
Rows that have waited all that day lose nothing by it, since the time's own run has made them too old. A sender that only then begins to wait for one shard can be passed.

A shorter patience would lose the backlog that waits for a shard with full disks. A node can't tell that from a stray failure.

**Still open.** Live clicks wait a day, unless an operator confirms the time. `BacklogTest.withNoBacklogTheyHoldLiveClicksForUnderAnHour` is expected to fail.

**Tests,** in `BacklogTest`. All three cases of `writesThatKeepFailingHoldLiveClicksForADay` failed without the fix, and so did `aBacklogThatIsSeenStillHoldsTheTimeAfterADayOfFailedWrites`.
