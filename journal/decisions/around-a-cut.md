# What holds counts and clicks up around a cut

Two things had been seen and not traced. Over [three regions](../measurements/three-regions.md#half-an-hour-across-a-cut), counts stood still for 8.4 s some seconds after a cut.
And [the confirmations' p99](click-path-of-0.5.0.md#around-a-cut) is about 100 ms in the cut's second, against a target of 50. We logged how long each task of a replica waited and ran, and on which thread.

## Counts: publishes waited behind the seal

A node has as many `background` threads as cores, and at least four. All its ledger replicas sum the day at the same moment, then all write their statements, and then all hash them.
Each of those filled the pool, and a publish waited for nearly all of it: 0.4, 1.1 and 1.0 s in the trace of a day of 29 million attempts. The wait grows with the day. Merges did the same, for 1 s.

| option | |
|---|---|
| Run those passes on the threads of queries | They would compete with dashboards, and give up on a slow cold disk |
| Leave one thread of the pool to short work | A queue with two kinds of task. And a seal gets fewer cores than before |
| **A second pool of the same size, for passes over a day** | Chosen. A seal and the merges have as many threads as before, and the kernel shares the cores |

[`counts_at_a_seal.py`](../experiments/large-days/counts_at_a_seal.py) sends one click after another while a node seals that day, and waits for each to show. It ran in turn on four cores of a busy machine, and always sealed the same figures.

| | one pool | two |
|---|---|---|
| The slowest click to show, s | 1.75, 2.16, 1.92 | **0.23, 0.13, 0.08** |
| From the cut to the seal, with the whole recount, s | 24.0, 23.0, 19.8 | 24.0, 22.1, 23.1 |

The run over three regions was not repeated. Its day was over four times as large, on slower machines that also took clicks, so this probably explains its 8.4 s.

## Confirmations: a follower indexes a segment on the node's thread

**This is not fixed.** At a cut the roll comes before the entry, so the leader's findings name the wrong segment, and every replica looks the entry up again. A follower has no index of that segment, and so first hashes up to a million rows.
A flight recording had most samples of the replicas' loops there, in `LatestRows.index`. Its turns have been brief until then, so it may be a guest of the node's thread, which holds up every shard's Raft until `loop-watch` replaces it, after 25 to 50 ms.
Each of three traces without the patch had such a turn on `peer-0`, of 22 to 122 ms.

It is not the only cause. In the same moment every shard writes its files, which otherwise they take turns at, and the compiler throws away code that had never met a cut.

| option | |
|---|---|
| The leader crosses the cut with an empty entry | It removes the work, and needs no new format. But it changes the schedules of the simulation, which there was no time to run whole. It is the better cure, and was not built |
| [A replica leaves the node's thread 2 s before a cut](../experiments/cut-off-the-nodes-thread.patch) | With it, neither of two traces had a long turn on `peer-0`. The cut's second had a p99 of 96 and 29 ms, against 73 and 176 without. Those were overloaded cores, at 30,000 and 45,000 a second, where later seconds reached 170 to 500 ms in three of the four runs. No gain is shown, so it was left out |
