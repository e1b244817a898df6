# A fork beside a node of the earlier release stopped the shards

**Gone** since [format version 1 is never served](../../decisions/format-1-is-only-read.md): no node serves beside one of that release. `FormatOneTest` shows that.

**Found by** the independent check of the operator's fixes, made by a model.

**How it showed.** Three real nodes, of which one runs 62b83da. Node 3 is down while nodes 1 and 2 confirm 300 clicks. Node 2 is put back from an image, and serves with node 3. Then node 1, the witness, returns.
A minute later the old node is upgraded. One run of each, with 1,200 clicks confirmed in all:

| old node | the witness had checkpoints | shards of 7 with no leader | billed in the end |
|---|---|---|---|
| 3 | yes | 7 | 1,200 |
| 3 | no | 2 | 1,200 |
| 2 | no | 0 | 1,200 |
| 1 | yes | 4 | 1,200 |
| 1 | no | 0 | **900**, and `status` was healthy |
| 1, upgraded before it returns | no | 0 | 1,200 |

**Cause**, from the nodes' logs and the code. The witness shows that node 2 is old, so that gives up its vote. A commit now needs nodes 1 and 3, and each has committed what the other lacks.
One wins the election, but commits nothing until the other gives up its history.

1. If the old node follows, it never does: it has no `ForkWatch`. It loses the election where it has led, since its terms count from 1 and the others' follow the clock.
2. If the old node leads, its follower [can't ask it](2027-01-08-fork-unseen-under-version-1.md) whether it lacks the entry.

An old witness with no checkpoint doesn't know after its start what it had committed. It lets the leader replace those entries, and has no rescue. That is [the earlier release's own bug](../lost-history/2027-01-07-machine-put-back.md).

**Fixes that were weighed.** None was built.

- *In the second case, infer the fork from the leader's probes.* The follower would drop committed entries with no proof that the leader is not a deposed one. The old leader confirms its term, and takes
  a checkpoint, only once it has committed in that term, which it can't. And the first case would stay.
- *In the first case, have the leader give way to its follower.* That is a new rule, by which an elected leader drops committed entries on one member's word, and a second way to pick the winning history.
- *Never vote for an old node.* With one node down, and the old one ahead, a sound majority would have no leader. An old follower would still be stuck.
- *Let node 2 keep its vote.* A disk that is known to have forgotten its promises would confirm clicks.

Each risks confirmed clicks, or a plain upgrade, to shorten a stop that upgrading one node ends. The runbook now says so.

**Test.** `ForkTest.alsoWhileANodeRunsTheEarlierRelease` was expected to fail, and is gone. It showed the second case, with a node that says that it runs the earlier release. The rest needs that release's code, which the build lacks.
