# After a full stop, the first step passed a backlog that waited for one shard (open on a `local` cluster)

**Found by** the independent check of the last fixes, made by a model, in [the fix for a backlog that waits](2027-01-10-pull-passes-a-waiting-backlog.md).

**The promise.** A sender that works through its backlog in order, and retries at least every 50 s, [loses none of it](../../../docs/time.md) to `too_old`.
The manual excepts one that "reaches no shard for over a minute". That can be read to cover this, but it is the very case that the fix is for.

**How it showed.** Three real nodes had three click shards and `replicas=1`, so that one node's stop takes one shard down. A sender was 12 h behind, and repeated every 2 s the rows that got `retry`.
One node was killed, and then all. Three days later two came back, and got live clicks. After 15 minutes the time leapt to 29.5 h past the backlog's front.
When the third node returned, the rows that had waited and the later ones were `too_old`. It showed in 2 runs of 2. When all three came back together, the time stopped 17.6 h past the front, and nothing was rejected.

It takes a shard that is down from before a full stop until 15 minutes after it, which no minority causes with the default replicas. No confirmed click is lost, and the rejected ones can go as a backfill.

**Cause.** `ClockCatchUp.lastSeenLowMs` is only in memory. A node that had just started took the cluster time for the oldest front, and stepped 17.5 h past it without asking `LeadWatch`.
That is safe for a backlog of the stop, but not for one that is older. By the code, a sender that was over 6.5 h behind loses its front, and one that was over 30 minutes behind may lose late clicks.
By the code too, the fix did not bring this in.

**Fix.** A node that has just started assumes a backlog of any age. It pulls only once `LeadWatch` has given it a whole view, at any time since its start. Having no lag no longer counts as such a view,
since machines may boot with the time of their stop and be set right later.

| option | result |
|---|---|
| Save the bound with the clock | Not built. A node with no lag looks for no backlog, so it would take work on the click path, and a new format |
| Wait for missing leaders alone, and not for failed writes | Not built. It is a second rule, and misses a leader with full disks |
| Assume a backlog of some fixed age | Not built. Any age under a day loses an older one, and a day allows no step |

**Cost.** After any stop of over 5 minutes, live clicks wait for a click shard that is down from the start, or for writes that fail every 2 minutes from the start. [That ends after a day](../replicas/2027-01-10-failed-writes-hold-the-time.md), or with `clock --confirm`.

**Tests.** Both cases of `BacklogTest.aBacklogThatHasWaitedForAShardSinceBeforeTheStopIsNotPassed` lost 48 clicks without the fix.
`aShardWithNoLeaderDoesNotHoldUpTheFirstStep` demanded the very step that loses them. The fix's author replaced it with `aShardThatLosesItsLeaderAfterTheStartDoesNotHoldUpTheFirstStep`, which has the same limit.

**On real nodes.** The script took a time that isn't pulled for a failed set-up, so it was changed to start the third node after 17 minutes either way. In one run the time stood until then.
It rose to 17.5 h past the backlog's front 145 s after that node's start, and nothing was rejected in the next 130 s. With `--control` it stopped 17.6 h past the front, and rejected nothing. The script is deleted.

The scripts of K9, K10 and K108 to K110 passed once each with this and [the slower steps](../replicas/2027-01-10-pauses-around-a-repeat.md). In K9's, `import` ran out of its 10 minutes between two steps.
Its next run called 3,450 rows too old that an earlier one had stored. All 8,640 were counted.
K111's two passed once their connector had the settings that the sink now demands. None of these scripts was run with `--control`.

**Still open.** On a `local` cluster the first click pulls at once, by design, and so passes such a backlog. `BacklogTest.onALocalClusterABacklogThatHasWaitedForAShardSinceBeforeTheStopIsNotPassed` is expected to fail.
