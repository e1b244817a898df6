# A longer beat and packed threads did not cure the cost of a light load

**Problem.** At 25,000 attempts a second, three nodes take 1.6 to 1.8 cores in their first minute. In runs that alternated with those, 0.3.0 took 1.3, with a p50 of 15 ms against 3.
The target is 0.45. We tried two ways to make [rounds](light-load.md) fewer or cheaper. **Neither was kept, and the regression stands.**

## The options

- **One beat** ([patch](../experiments/one-beat.patch)). The beat is always 10 ms, and begins at 120 writes a second in the cluster, not 380. So this load makes 100 rounds a second.
- **Packed threads.** Even small steps are slow at this rate, and we suspected that a thread wakes on another, cold core each time. So each node's serving threads were held on one core.

Primed nodes had ten cores of a 32-core AMD EPYC virtual machine. The two rates ran at the same time, on other cores and one disk, and the builds alternated. Each packed run followed on the nodes of the run above it.
All were exact. **The host kept the cores waiting, and only the last pair was near to calm:** for 47, 335 and 127 s in the runs as it is, and 703, 237 and 19 s in those with one beat.

`journal/experiments/thread_cpu.py PORT 0-9 10-15 RATE --packed`

| | | as it is | one beat |
|---|---|---|---|
| 25,000/s | Cores | 2.20, 1.83, 1.64 | 1.83, 1.90, 1.31 |
| | p50, ms | 5.7, 8.0, 4.9 | 16.7, 14.1, 9.3 |
| | p99, ms | 18, 22, 12 | 57, 34, 16 |
| | Switches of threads, thousands a second | 15.5, 14.1, 14.5 | 11.6, 11.9, 9.6 |
| Packed | Cores | 1.55, 1.43, 1.31 | 1.36, 1.51, 1.05 |
| | p99, ms | 18, 17, 17 | 49, 62, 17 |
| 250,000/s | µs an attempt | 11.9, 11.0, 10.7 | 13.5, 12.1, 8.8 |
| | p50, ms | 8.6, 14.1, 7.8 | 18.0, 15.6, 10.3 |
| | p99, ms | 23, 31, 19 | 66, 36, 18 |
| Packed | µs an attempt | 11.1, 9.7, 9.8 | 9.0, 9.7, 8.2 |
| | p99, ms | 36, 32, 19 | 36, 48, 20 |

We had expected one beat to save 40%. At best it saves a fifth and doubles the p50. That would give up the one target that this load meets, and reach no other.

Packing seems to save a fifth too, but those nodes were half a minute older. At 250,000/s the background threads, which were not packed, also took a fifth less. So its own gain is not shown.
It would also need a rule for nodes that share a machine, and would hold a sudden burst on one core.

## What a light load sends

Counters in one run at 25,000/s on a busy machine, for each node and second, about 45 s after the start:

| | |
|---|---|
| Requests that write | 92 |
| Entries that it proposes | 165 |
| Syncs of logs | 490 |
| Writes to peers | 1,380 |
| Raft's messages | 870 |
| Messages of clicks and verdicts, and their answers | 360 |
| Probes and their answers | 39, and 100 to 190 after a round trip of 150 ms |

**Each entry had three syncs, because no click replica was late.** A replica with no checkpoint goes on computing, and only one that stores is late. At this rate the first segment rolls after minutes.
So every run of a minute at 25,000/s, and every run soon after `local up`, times three computing replicas with no late follower. That explains why
[separate runs](light-load.md#late-followers-third-try) showed no gain from late followers at this rate; we had blamed uneven syncs. An earlier first roll would improve those figures. It was not built, since it
would help only in a cluster's first minutes.
