# After a full stop, the first step passes a backlog that waits for one shard (open)

**Found by** the independent check of the last fixes, made by a model, in [the fix for a backlog that waits](2027-01-10-pull-passes-a-waiting-backlog.md).

**The promise.** A sender that works through its backlog in order, and retries at least every 50 s, [loses none of it](../../docs/time.md) to `too_old`.
The manual excepts one that "reaches no shard for over a minute". That can be read to cover this, but it is the very case that the fix is for.

**How it showed.** Three real nodes had three click shards and `replicas=1`, so that one node's stop takes one shard down. A sender was 12 h behind, and repeated every 2 s the rows that got `retry`.
One node was killed, and then all. Three days later two came back, and got live clicks. After 15 minutes the time leapt to 29.5 h past the backlog's front.
When the third node returned, the rows that had waited and the later ones were `too_old`. It showed in 2 runs of 2. When all three came back together, the time stopped 17.6 h past the front, and nothing was rejected.

It takes a shard that is down from before a full stop until 15 minutes after it, which no minority causes with the default replicas. No confirmed click is lost, and the rejected ones can go as a backfill.

**Cause.** `ClockCatchUp.lastSeenLowMs` is only in memory. A node that has just started takes the cluster time for the oldest front, and steps 17.5 h past it without asking `LeadWatch`.
That is safe for a backlog of the stop, but not for one that is older. By the code, a sender that was over 6.5 h behind loses its front, and one that was over 30 minutes behind may lose late clicks.
By the code too, the fix did not bring this in.

**Fixes to try.** Take no first step while a click shard has no leader. Live clicks would then wait for that shard after any stop, which `aShardWithNoLeaderDoesNotHoldUpTheFirstStep` forbids.
Saving the bound with the clock is not enough, since a node that has no lag looks for no backlog.

**Test.** It has no `@KnownIssue` test. The script is `known-issues/operator/restart_forgets_a_waiting_backlog.py` in the system tests' resources.
