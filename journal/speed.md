# Speed, step by step

We aimed at three times Kafka and Flink's rate on 10 cores, and reached about 1.1 times. Below twice, the plan was to change the
design. The one such change that we built did not pay, and no other was built. [Benchmarks](../docs/benchmarks.md) has today's
figures. Those here are single runs on idle 32-core virtual machines, a fresh one for each series. The machines differ:
[the baseline](baseline.md) took 11.2 µs on one and 8.8 µs on another. So only figures from one series compare well.

| commit | change | at about 1 million/s | at 250,000/s |
|---|---|---|---|
| 17506a5 | The baseline | 11.2 µs, saturated at 852,000/s | 23.7 µs, with too short a warm-up |
| 5447aad | Word-wide varints, an adaptive linger, [a cheaper sort](ledger-storage.md), and for a while [a hand-written parser](gateway.md) | 9.4 µs at 995,000/s | 4.4 cores |
| 0f54589 | [Applying in passes](click-path-speed.md) | not measured | 12.6 µs, p99 27 ms |
| 89ce8dc | [One round of messages](gateway.md), [fewer wake-ups in Raft](replication-library.md) | see below | 13.6 µs, p99 40 ms |
| badadcd | Fixes only | 7.3 µs; the baseline took 8.8 in the same series | not measured |

The last row is the only like-for-like comparison with the baseline: 18% less CPU, from one run each. The fourth row's changes
gained in their own trials, but the gain does not show end to end at 250,000/s.

## Where the time went

At saturation, 5447aad spent 3.2 to 4.0 cores in the click loops, 1.5 in background work such as [Parquet](archive.md), 1.1 on
HTTP, 0.85 between nodes, 0.6 in the collector, and 0.55 each in Ratis and the compiler. The trials had suggested that consensus
would dominate. It does not at high rates, where applying every row on three replicas does.

At low rates the fixed costs dominate: 25,000/s takes 1.0 core, 250,000/s takes 3.4, and 500,000/s takes 4.7. A Raft entry of 50 KB
costs 3.0 ms over three replicas, down from 3.6 (medians of three runs of [EntryCost](experiments/EntryCost.java)).

## What lost

- [Followers that copy the leader's files](click-path-speed.md) in place of applying. At 700,000/s on a busy machine the click loops fell
  from 1.7 to 1.1 cores, but the total by only 0 to 7%.
- At 250,000/s, against 12.6 µs and a p99 of 27 ms: a pre-touched heap (13.2 µs, 29 ms), and the parallel collector (13.5 µs, 38 ms).

## What would come next

1. The last run at 1.1 million/s fell behind while using under 8 of its 10 cores, so something other than CPU limited it. The shared
   disk and the single loop of each shard are the suspects. Neither was examined.
2. Under overload the compiler competes with the load. Offered 2.3 million/s from cold, the cluster was still getting faster after
   75 s, and had reached 953,000/s.
3. Many reads or verdicts raise the confirmation p99 about tenfold. We have not found why.
4. One log and one `fsync` for all of a node's shards would cut the fixed costs. Then the hand-written parser, worth 0.2 to 0.3 µs.
