# What an idle node spends

**Problem.** Tests start hundreds of clusters that are young and nearly idle, and a light load pays the same fixed cost. **We found no large single cause.**
All figures are for three unprimed nodes in their first minute, on a machine that other work overloaded, so they are high and rough.

The optimizing compiler took 0.2 to 0.6 core, the peers' threads 0.35 to 0.5, and all else about 0.1. A wake-up of those threads cost 150 to 600 µs. The kernel had 30% of that, and no method of ours over 4%.

| in the cluster, a second | |
|---|---|
| Probes, each with an answer and a timer | 221 |
| Raft's heartbeats and their answers | 114 |
| Raft's ticks | 109 |
| Timers of the files' upkeep | 201 |
| Other messages | 65 |

## Options

Each pair of clusters ran at the same time. Figures are cores of the peers' threads.

| option | cores that a node sees | without | with | |
|---|---|---|---|---|
| A quarter of the probes while the logs hardly grow | 8 | 0.51, 0.54, 0.41 | 0.41, 0.42, 0.42 | Dropped. `SlowNodeTest` failed: an idle cluster no longer found a loss of 2% within 5 s |
| [As many probes, but in a row](../experiments/probes-in-a-row.patch) | 8 | The same | 0.44, 0.50, 0.43 | It passes, but gains too little |
| **Heartbeats and probes are read on the node's loop** | 17 | 0.33, 0.35, 0.12 | 0.28, 0.28, 0.29 | Kept. Wake-ups a second fell from 1,116, 1,502 and 595 to 545, 705 and 499 |

We had expected fewer probes to save 40%. The 0.12 is unexplained. The count misses threads that end meanwhile, as a loop's does when it is replaced. The last option changes nothing below 12 cores.

## The light load stays dearer than 0.3.0's

After five minutes at up to 25,000 attempts/s, three nodes take [1.1 to 1.3 cores](../measurements/release-0.4.0-other-cases.md), and 0.3.0's take 0.9 to 1.0. Their p50 is 3 ms against 15.
[A longer beat](one-beat-and-packed-threads.md) would trade that back.
