# The cost of a light load

**Every CPU target for light loads is still missed:** 4 µs at 250,000 attempts/s, 0.45 core at 25,000/s, and 20 µs soon after an unprimed start. This page says where the time goes.
All runs have three nodes on a 32-core AMD EPYC virtual machine, which had other work unless it says otherwise.

## Where it goes

One profile at 250,000/s, in the first minute of unprimed nodes. The first three rows are a rough split of its call tree.

| paid | µs an attempt | what |
|---|---|---|
| For each attempt or request | about 2.0 | Parsing, lookups, applying, files and publishes. Publishes are 0.13 |
| For each round, 200 a second | about 3.8 | Nine syncs (1.5), messages, wake-ups, and code that runs on cold caches |
| For each second | about 0.6 | Heartbeats, probes and checks: 0.14 core when idle |
| Once | 1.4 | The compilers. Some minutes later it was 0.1 |

At 25,000/s there are 250 rounds a second, so the cost hardly falls. A quarter of it is the kernel's switching of threads, and no method of ours has 1%.
A sync wakes its thread four times: to begin, and after the data, the inode and the disk's flush. This ext4 has no journal, and writes the inode for each `fdatasync`.

## Late followers, third try

[The last try](loops-are-locks.md#batching) held back whichever follower was slower, which could be the computing one, and a stall then cost 20 ms.
Now only a follower that stores is late, and a timer on the computing members' quorum brings it back. The timer is cancelled when they answer, so it seldom wakes a thread.

| switched every 1.4 s in one run; threads that serve clicks | prompt | late |
|---|---|---|
| 25,000/s: cores; wake-ups/s | 1.17; 13,500 | 1.01; 10,700 |
| 250,000/s | 1.30; 13,200 | 1.18; 10,600 |

That was with a fixed timer of 3 ms. It now follows the median commit, so that clusters across zones can gain too; that was not timed.

**Separate runs showed no gain.** Four primed clusters ran at once on one disk of an otherwise quiet machine, six cores each, measured from 40 to 58 s.
We blamed uneven syncs. At 25,000/s [a later count](one-beat-and-packed-threads.md#what-a-light-load-sends) found that no click replica stored yet.

| 82adff24b against ba0681b01, with the compilers | before | after |
|---|---|---|
| 250,000/s, uneven: µs | 10.5, 9.4, 9.9 | 10.3, 11.3, 9.3 |
| p99, ms | 17.2, 13.1, 13.4 | 13.7, 15.5, 13.1 |
| 25,000/s: cores | 1.62, 1.43, 1.50 | 1.43, 1.67, 1.54 |
| p50; p99, ms | 3.0, 2.6, 2.7; 9.9, 6.5, 7.1 | 2.5, 3.0, 3.2; 7.5, 8.0, 8.3 |
| Unprimed, 50,000/s, uneven, 20 attempts a request on average: µs | | 56, 59, 60 |
| p99, ms | | 18, 20, 16 |

## Gathered leaders lost

[A patch](../experiments/gathered-leaders.patch) put all click leaders on one node, and their computing followers on a second. I expected to save 0.2 core.
In one run it took 1.15 cores at 25,000/s against 1.17, and 1.31 at 250,000/s against 1.30. Late followers gained nothing on top, and wake-ups hardly fell: most belong to the syncs.
So it can only pay together with one log for a node's replicas. Nor should that log pay alone, since a node's syncs come at different moments while its leaders are apart.
The two together would make a round two syncs and four messages. That is the one way left toward the targets, and it was not built.

## The compilers

The optimizing compiler takes about 90 core-seconds in three nodes' first minute, primed or not. Half is plumbing, and the first roll brings a second burst.
No option was adopted.

| option | its time in seconds 5 to 55, or 5 to 45 | the other threads |
|---|---|---|
| `InlineSmallCode=1000`, `FreqInlineSize=120` | Halved, in all of seven pairs | 0 to 5% more at 250,000/s. At 1 and 1.5 million/s the noise hid any difference |
| `MaxInlineLevel=5` | A fifth less, one run | The same |
| No inlining across layers; or a small `MaxNodeLimit` for plumbing | 10 to 15% less, one run each | Not less |
| An eighth of the thresholds | 30% more | About 8% less at the minute's end |
| No speculation (`PerMethodTrapLimit=0`) | 10% more | Not less |
| No optimizing compiler | None | 30% more. The cold run took 49 µs for 73 |

The first is the candidate: with the compiler, the first minute took 3.4, 3.5 and 3.5 µs at those high rates, against 4.0, 3.9 and 3.4. But nodes run for months,
and [it cost 8% before](jvm.md). It needs long, quiet runs at the top rate.

## Many shards

| 32 click and 32 ledger shards, idle; without the compilers | cores | TCP segments/s |
|---|---|---|
| Before | 0.39 | |
| Reports are indexed by shard. Each replica had searched all of them ten times a second | 0.35, 0.35 | 930, 980 |
| A node's ticks and ledger rounds fall on a grid of 500 ms | 0.27, 0.28 | 760, 720 |

Each row is one cluster. Quiet heartbeats were not built: all ticking and all letters of those 195 replicas took 0.04 core. There is still a letter for each shard,
and a frame for each pair of click and ledger shards in each round. At 25,000/s that cluster took 2 cores before these changes, 0.8 of them for syncs.
