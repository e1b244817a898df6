# The replication library

Ratis served 0.1.0 and 0.2.0. First the [log](raft-log.md), the commits and the election timer became ours, and then [all of it](consensus.md).

## The problem

A click may be confirmed only once it is synced on a majority, at well under 3 µs of CPU, and confirmations must resume within
2 s of losing a node. Consensus is also the part where a home-made bug loses money silently.

## Choosing Ratis

Three processes on loopback, fsync on, 64 bytes a click and a trivial state machine. CPU is µs a click over all three nodes.
Repeats varied by up to 50%.

| groups, clicks/s, one entry every | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9, with a bare transport and store of ours |
|---|---|---|---|
| 3, 250k, 10 ms | 6.3 | 8.2 | 3.6 |
| 3, 1M, 10 ms | 1.9 | 3.7 | 1.1 |
| 12, 250k, 2 ms | 30 | 32 | 16 |
| 12, 250k, 10 ms | 13.7 | 13.9 | 8.2 |
| 12, 250k, 50 ms | 5.5 | 6.4 | 2.8 |
| 48, 250k, 10 ms | 34 | 38 | 20 |
| Burst peak, clicks/s | 5.9M | 2.8M | 9.1M |
| Gap after pausing the leader | 0.24–0.48 s | 0.21–0.59 s | 2.4 s |

CPU follows entries, not clicks, so shards are few and entries large. MicroRaft is cheapest but leaves the log to us. JRaft
brings 73 MB of dependencies and doesn't sync votes by default. Aeron Cluster and jgroups-raft were only read. Ratis was chosen
for its log, elections, membership changes and upkeep.

## What we kept of it

Elections, the commit rule, joint membership changes and the segmented log. I expected to use much more. Reading its source
changed that; the first three rows are from reading, and were not reproduced on stock Ratis.

| in Ratis 3.3.0 | here |
|---|---|
| ReadIndex asks no follower if the commit index hasn't moved since the last read. That is how things look to a deposed leader | Our own round of term checks (`TermRound`) |
| `AwaitForSignal` loses a signal that comes just before the wait, which then lasts 100 ms or a heartbeat. Probably the 200–500 ms stalls of the trials | Appenders without threads (`FollowerLink`); the replica pulls committed entries |
| A repeated append is acknowledged while the first copy is still unsynced. A new leader skips the rest of a joint change | We check the flush index, and change one voter at a time |
| A follower checks the term under its lock but appends after leaving it, so a vote can go to a candidate that lacks entries which the old leader then counts. I missed this; a later review found it, and `RaftInboxTest` reproduces it | The term is checked again before the acknowledgement |
| gRPC: a second port and TLS set-up, and no check of the addressee | Our transport (`TransportRpc`) |
| Installing a snapshot pauses and reloads a live server | The replica stops, copies files and starts: the same path as any restart |
| A leader with a stalled disk can't commit, but keeps sending heartbeats | It passes on its lead |
| A native buffer of the largest entry for each member | Proposals are split at 4 MiB (`Fragments`) |

Its faults on disk are in [disk-identity.md](disk-identity.md). Knowing all this, MicroRaft over a log of our own would have been a
fair choice: we wrote the transport, the catch-up and the log checks anyway.

## A change of voters that came undone

A fault test removed a node while another was cut off. The second node caught up, won an election, and wrote the *old* voters into
the log again, which would have allowed two majorities. Ratis forgets, on each append, all changes of voters from that append's first
index on, and takes back only those that the append carries. A late repeat of earlier entries therefore leaves the log whole and the
voters in memory stale. We reproduced that in `RaftInboxTest`; that it is what happened in the failed run is inferred from its logs.
Refusing such repeats would stall a new leader that resends a long tail in pieces, so they now go to Ratis as heartbeats and are
acknowledged by us. The fault test is unchanged.

## The cost of an entry

`experiments/EntryCost.java` on a quiet 32-core EPYC VM: 50 KB entries at 100 a second over three replicas. Medians of three
runs, in µs.

| threads | first version | now |
|---|---|---|
| Log writers, fsync included | 1,468 | 1,063 |
| Network | 1,011 | 1,085 |
| Replica loops | 396 | 408 |
| Ratis's reply pool | 207 | 62 |
| Ratis's updater | 183 | 75 |
| Ratis's commit thread | 149 | 140 |
| **All** | **3,565** (3,072–4,083) | **2,984** (2,873–3,252) |

The changes were `DirectAppend`, a dozing updater, one heartbeat message for each pair of nodes, and no Ratis metrics. They explain
the reply pool and the updater. The log writers' gain is more than the metrics should account for, and is unexplained. Two
thirds of what is left is in the log and network threads, which any library would need.

I had assumed that Raft was most of the cost at low rates. In a profile of the whole product on a crowded machine it was about
31% at 25,000 attempts/s, with the JIT compiler at 18% and the gateways at 27%. At 1 million/s it was about 10%.

| not built | expected gain | why not |
|---|---|---|
| Send to only a bare majority at once, and to the rest in batches | A third of an entry's cost; 6% of the whole at 250,000/s | A slow follower then needs a hedging timer, and only one follower could win the next election |
| One log and fsync for all of a node's shards | Up to a third of the log writers' time, if entries are aligned | Not possible under Ratis, and it ties the shards' failures together |
| MicroRaft | 40% of Raft's share, by the trials | 4% of the whole at the headline rate |
| The JDK's CRC-32C in place of Ratis's Java one | 1.3% of the whole at 1 million/s | It needs a class of Ratis to be shadowed |
| Preallocating or pacing for fsync's sake | None seen: at 250,000/s on a shared disk the log's fsync took 0.6 ms at p50 and 8.9 ms at p99, while GC pauses reached 69 ms | |

Three idle nodes took 0.39 core 45 s after starting, compilation included. A few minutes after a restart, on a crowded
machine, they took 0.18 core and 0.05 more for the compiler. The target of 0.1 is missed. Heartbeats and Ratis's polling threads
are most of it; only elections of our own, with quiet groups asleep, would remove them.

## Failover

The trials suggested timeouts of 500–1,000 ms because of the stalls. Without those, 300–500 ms holds. Ratis sleeps a whole timeout
before it looks, so detection takes one to two of them. Longest wait for a confirmation, by `experiments/failover.py` on a
machine with a load average above 50:

| fault on a leader | runs | ms |
|---|---|---|
| `SIGSTOP` | 6 | 419–698 |
| `SIGKILL` | 3 | 550–780 |
| Every fsync delayed by 5 s, with `strace -e inject` under `clickledger load` | 1 | 925 |

In three more kills the node had not yet taken its leads back, and the longest wait was 35 ms. Standing for election as soon as the
leader's connection is refused might save 0.3 s after a kill, and nothing after a pause. It was not built.
