# The time was pulled past a backlog that waited for one shard

**Found by** the independent check of cluster time, made by a model, by reading. The model then showed both of its leads.

**How it showed.** After a stop of days, a backlog rightly held the cluster time back. The time then leapt, and the rest of the backlog was `too_old`, if

1. one click shard had no leader for a minute. The sender repeated only that shard's rows, so the other leaders saw nothing but live clicks. With a sender that pauses for 50 s, 4 s without a leader were enough.
2. a node lost its leads just before a sender's next request. [It still stepped for 15 s](2027-01-09-former-leader-pulls-past-a-backlog.md), and 15 s plus a pause of 50 s are over the minute for which a backlog holds.

By the code, a leader that refuses clicks, as with full disks, does the same as none.

**Cause.** A minute with no old clicks was taken for the end of a backlog, also by a node that could not have seen them.

**Fix.** One rule: what a node has seen of backlogs grows old only while its view covers every click shard. `LeadWatch` says so if the node leads one, and all have kept their leaders and terms for two minutes: one for a sender's
repeat, and one for its next request. A pause of the node itself begins them anew, and so do clicks that any node failed to have stored, which heartbeats tell from format 4 on. Until then the node keeps the lowest bound that it knew.

| option | result |
|---|---|
| No step at all without that view | Not built. A stop of an hour, or a laptop's night, would wait for it too, though the first step can pass no backlog of the stop |
| Two minutes on a `local` cluster too | Built first. The script of K111 then missed its 180 s, with 4,215 of 4,800 clicks counted. `local` now waits one |
| Heartbeats carry each leader's bound, and the lowest counts | Not built. It misses a shard with no leader, and one node's few stragglers would hold all |

**Cost.** After a stop of over 17.5 h, each change of a click shard's leader and each failed write delays the next step by two minutes. A shard that stays down, or changes its leader more often, holds up all live clicks until `clock --confirm`, or [for a day](../replicas/2027-01-10-failed-writes-hold-the-time.md).
A heartbeat has one more field. On the click path, each call to a leader tests whether it failed. That was not timed.

**Tests,** in `BacklogTest`, whose model now moves and drops leads. With every view taken as whole, all 5 cases of `aBacklogThatWaitsForAShardWithNoLeaderIsNotPassed` lost clicks, both of `aNodeThatLosesItsLeadWhileASenderPausesDoesNotPassIt`,
and 34 of 40 seeds of `leadsThatMoveOrLapseAtAnyMomentCostNoClick`. `aShardWithNoLeaderDoesNotHoldUpTheFirstStep` guards against waiting too soon.
`RouterTest.clicksThatALeaderRefusesPutTheLeadsInDoubtOnEveryNode` covers the refusal, and was not run without the fix. The node's own pause has no test.

**On real nodes.** The check showed the second case once, and not the first, in two pauses of 100 s. With the fix, before failed writes counted, three nodes held the time through the same drain, and rejected nothing in the next 70 s.
That was one run, with no control. The first case was not run to its end.

**What remains.** One of those seeds found [another loss](../replicas/2027-01-10-pauses-around-a-repeat.md), with no fault. Before `upgrade finish`, only the node whose write failed knows of it.
`BacklogTest.norIsOneThatAShardRefusesBeforeTheUpgradeIsFinished` is expected to fail. Its model has no format gate: it only leaves the refusals untold.
