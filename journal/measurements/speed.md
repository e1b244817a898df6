# Speed, step by step

We aimed at three times Kafka and Flink's rate on 10 cores. Release 0.1.0 reached about 1.1 times by trimming, and 0.2.0 about 2.6 times by
[changing the design](#changing-the-design). [Benchmarks](../../docs/benchmarks.md) has today's
figures. Those here are single runs on idle 32-core virtual machines, a fresh one for each series. The machines differ:
[the baseline](baseline.md) took 11.2 µs on one and 8.8 µs on another. So only figures from one series compare well.

| commit | change | at about 1 million/s | at 250,000/s |
|---|---|---|---|
| 17506a5 | The baseline | 11.2 µs, saturated at 852,000/s | 23.7 µs, with too short a warm-up |
| 5447aad | Word-wide varints, an adaptive linger, [a cheaper sort](../decisions/ledger-storage.md), and for a while [a hand-written parser](../decisions/gateway.md) | 9.4 µs at 995,000/s | 4.4 cores |
| 0f54589 | [Applying in passes](../decisions/click-path-speed.md) | not measured | 12.6 µs, p99 27 ms |
| 89ce8dc | [One round of messages](../decisions/gateway.md), [fewer wake-ups in Raft](../decisions/replication-library.md) | see below | 13.6 µs, p99 40 ms |
| badadcd | Fixes only | 7.3 µs; the baseline took 8.8 in the same series | not measured |

The last row is the only like-for-like comparison with the baseline: 18% less CPU, from one run each. The fourth row's changes
gained in their own trials, but the gain does not show end to end at 250,000/s.

## Where the time went

At saturation, 5447aad spent 3.2 to 4.0 cores in the click loops, 1.5 in background work such as [Parquet](../decisions/archive.md), 1.1 on
HTTP, 0.85 between nodes, 0.6 in the collector, and 0.55 each in Ratis and the compiler. The trials had suggested that consensus
would dominate. It does not at high rates, where applying every row on three replicas does.

At low rates the fixed costs dominate: 25,000/s takes 1.0 core, 250,000/s takes 3.4, and 500,000/s takes 4.7. A Raft entry of 50 KB
costs 3.0 ms over three replicas, down from 3.6 (medians of three runs of [EntryCost](../experiments/EntryCost.java)).

## What lost

- [Followers that copy the leader's files](../decisions/click-path-speed.md) in place of applying. At 700,000/s on a busy machine the click loops fell
  from 1.7 to 1.1 cores, but the total by only 0 to 7%.
- At 250,000/s, against 12.6 µs and a p99 of 27 ms: a pre-touched heap (13.2 µs, 29 ms), and the parallel collector (13.5 µs, 38 ms).

## Changing the design

A profile of 0.1.0 at a million a second gave no single cause, so each part got a budget and was redesigned: [the leader alone looks up
ids](../decisions/leader-decides.md), [Parquet is the only copy of the rows](../decisions/one-copy.md), [the log is ours, with direct I/O](../decisions/raft-log.md),
[sockets are read on a beat](../decisions/beat.md), and [the ledger works in rounds](../decisions/ledger-rounds.md). The changes came together, so the rows below can't
share the gain out among them; their own pages try to. Each row is from a different idle machine.

| commit | offered/s | confirmed/s | µs | click loops | background | HTTP | peer | at 250,000/s |
|---|---|---|---|---|---|---|---|---|
| 626ca14, release 0.1.0 | 1.3 million | all | 6.4 | 2.2 | 1.0 | 1.4 | 0.7 | 12.0 µs, p99 201 ms, after 45 s |
| 9f1d113, all five designs | 2.2 million | 1.69 million | 5.6 | 1.4 | 1.7 | 1.2 | 0.35 | 10.0 µs, p99 32 ms, after 45 s |
| a1b975d, ledger followers borrow | 2.4 million | 2.02 million | 4.7 | 1.3 | 1.2 | 1.1 | 0.33 | 7.8 µs, p99 21 ms, after 90 s |
| 211ac49, cheaper probes and table growth | 2.6 million | 2.27 million | 4.2 | 1.2 | 1.0 | 1.1 | 0.33 | |
| 4d9714b, summing table, bounded young generation | 2.55 million | all | 3.5 | 0.86 | 0.78 | 1.2 | 0.31 | 7.3 µs, p99 19 ms, after 90 s (016925c) |

Part of the gain at 250,000/s is the longer warm-up: the compiler took 0.35 core after 45 s and 0.12 after 90. Part of the shorter tail is that the
benchmark now touches its heaps beforehand, as deployed nodes always did. And 0.1.0 held 1.3 million/s on that machine, more than it had been
credited with.

Wrong guesses:

- **That the disk's bandwidth capped us.** Three buffered writers got 850 MB/s between them, which allows under 300 bytes an attempt at the target.
  With direct I/O they got 3,900 MB/s. The limit was the first touch of fresh page cache in a virtual machine.
- **That deciding on one replica doesn't pay.** The first attempt was timed on a machine with a load of 90. With cores set aside for timing, the
  second saved a fifth of all CPU.
- **That the periodic stalls were the id table's.** They were [the collector's](../decisions/leader-decides.md).

## What would come next

1. Three runs at 2.4 to 2.7 million/s fell behind with two cores idle, each while the disk took about 560 MB/s. In the one where the disk was watched, its
   writes took 3.0 ms against 0.6. A shard has one entry in flight, so a slow sync lowers its rate. Pipelining entries needs the leader to undo its lookups.
2. HTTP is now the largest part, and over half of it is Jackson. [Other libraries](../decisions/parsers.md) save under 0.1 µs, and
   [a reader of our own](../experiments/plain-json/README.md) 0.2 to 0.3.
3. At 25,000/s the peer threads take a third of the CPU, mostly in waking up. MicroRaft and a log shared by a node's shards were [not built](../decisions/raft-log.md).
