# A leader whose disk hung in a read kept its lead (K27)

**Found by** the independent check of histories, made by a model (`hung_leader_keeps_lead.py`, `known_h9_leader_with_slow_reads.py`). The fault tests had seen the slow reads, and left them.

**How it showed.** A click leader's disk hung while its loop read a verdict run. Clicks failed through every node until it was killed. With reads of 3 s, retries of old clicks failed.

**Cause.** The only sign of a sick leader was a log write that waited. A loop that is stuck proposes nothing, so no write waited, and slow reads never touch the log.

**Fix.** Two more signs, with the same cure as a stalled write.

- One task has held the replica's loop for 1.5 s, whatever the reason. The loop counts the tasks that it begins and ends. I did not time a task posted to it: at saturation
  the queue is long while the loop is sound.
- A direct read of `disk.label`, twice a second, has waited 0.5 s. Timing the real reads would have been more exact, but followers make none, so a sick one would be handed the lead. And
  some go to a cold share, which is no reason to move a lead.

Both are counted in checks and not in time, so a pause of the process is no stall. A lead moves only to a replica without such a sign in the last 10 s, so a cluster that is slow all over keeps its leaders.

**At saturation.** Three nodes with 2 cores each were offered 2 million attempts a second for 90 s, and confirmed a sixth to a third of it. Other work shared those cores, so the runs can't be compared closely.

| code | the machine's load | changes of leader | by the new rules |
|---|---|---|---|
| 62b83da | about 70 | 18 | |
| c8420c1 | about 50 | 25, with one gap of 7 s | 0 |
| an hour later | about 20 | 6, all within 12 s | 0 |

No connection was replaced and no follower was called behind. The changes logged no reason, so they were elections after late heartbeats, and the evening-out that follows. No run had the cores to itself.

**New schedules.** On c872be7, after the last change of these fixes, seeds from 2,000,000: 15,000 of consensus, 5,000 past the promise, 2,500 of membership and 1,200 of the whole system. None failed.

**What remains.** Reads that are slow for one file only, and are made off the loop, fail only the requests that need them, and move no lead [unless they hang](2027-01-07-hung-files-keep-the-lead.md). Nor does a device that serves
the label's block from its own cache while other reads are slow.

**Cost.** Two counters for each task of a loop, and two small reads a second.

**Tests.** In the simulation, `SickNodeTest.aLeaderWhoseLoopSticksGivesWay`, `anIdleLeaderWhoseDiskHangsGivesWay`, and against too much zeal `aLeaderStaysWhileItsLoopIsBusyButMoves`. Random schedules now stick loops.
