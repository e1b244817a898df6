# Spend, pacing and dashboard reads

[at_size.py](../experiments/spend/at_size.py) starts three young, unprimed nodes with 12 ledger shards, and reads with the Java client. A follower pauses for 1 s between calls, and its age is that of its last watermark, sampled every 20 ms.
CPU leaves out the compilers. Snapshots and pacing check their sums.

## On a quiet machine

A 32-core AMD EPYC virtual machine ran 12d88317 (before) and c321696a (now) in turn, three times each, with the data in memory. Three or four cases ran at once, each on cores of its own.

| case, and the nodes' cores | before | now | target |
|---|---|---|---|
| A snapshot of 3 million ads, 5 cores: the four after the first, s | 2.6 to 5.0, 2.0 to 3.4, 2.6 to 3.1 | 0.8 to 1.0, 0.7 to 1.0, 0.8 to 1.1 | 2: met |
| The first, which sums the day, s | 6.9, 5.0, 6.9 | 2.6, 1.9, 3.5 | 2: **missed** in two of three |
| A million campaigns, 8 cores: the first reader, s | 13.0, 8.9, 11.4 | 5.5, 4.7, 6.5 | |
| The second, s | 6.3, 4.7, 5.2 | 1.5, 1.4, 1.9 | |
| Pacing's age at p99 over 15 s of 20,000 clicks a second, s | 3.6, 3.8, 3.5 | 3.0, 5.1, 3.1 | 10: met |
| The nodes' CPU meanwhile, with the clicks', s | 29, 29, 30 | 20, 22, 24 | |
| The same age over 15 s from a node's kill on, s | 4.9, 6.3, 6.0 | 4.9, 3.6, 3.9 | 10: met |
| Dashboard reads a core, 5 cores, beside 10,000 clicks a second | | 7,350, 7,400, 6,670 | 10,000: **missed** |
| Their rate on 96 connections; their p99, ms | | 19,200, 19,400, 17,700; 10, 9, 14 | |

| [seals of a million campaigns](../experiments/budgets-at-size/run.py) now, 7 cores, s | without budgets | with | target |
|---|---|---|---|
| Loading 4 million changes from files | | 28, 34 | 120: met |
| The first seal, which has them all | 4.6, 4.0, 4.2 | 8.2, 10.1 | 10 more: met |
| A click on every ad, 200,000 changes, and 100,000 voids a day old | 8.1, 5.5, 7.0 | 9.9 | 10 more: met, in one run |

The runs with budgets had 74 s. That cut the first off, with its figures lost, and the third before its last seal.

**The ads' age in a storm at the peak was not obtained.** The case ran three times, at 250,000 late attempts a second with a kill, but a filter of the output dropped its line.
What remains is the sender's last report, with the node still down: the full rate, and a watermark 1.5, 1.6 and 1.1 s behind. A follower adds its pause and its reading to that.

One later run on the release's code got it (`experiments/overload/beside.sh storm`): ten cores, 250,000 attempts a second of which 97% were up to 6 h late, and 666,000 ads at the start. **The age at p99 was 4.2 s over 22 s, and 3.1 s over the 22 s from a node's kill on.** The target is 10. That run checked no totals.

## What stands in the way

- **A read takes 135 to 150 µs, and may take 100.** The kernel has 57 to 64 of them, the query threads 29 to 34, HTTP 25 to 32, and the threads between nodes 20 to 26. With no cost for finding the figures it would still miss.
  So the next step is fewer system calls and wakings: of these reads, two thirds cross to another node, and all change threads. The readers asked the nodes in turn; the Java client asks the leader, and was not timed. The data was under a minute old, so a read met few runs.
- **A first snapshot sums the day,** on one thread a shard, in code that is not compiled yet. Here each ad had one entry. At 84 ns an entry, a twelfth of a full day adds 3.5 s, and pacing reads its entries twice.
  A follower waits for the same after a failover. So 10 s is likely for ads late in a full day, and doubtful for campaigns. Neither was run. A standby that keeps the sums would end that, for twice the memory.

## On four shared cores

One run each, with the sender and the reader on the same cores.

| case | result |
|---|---|
| Spend's age at 20,000 late clicks a second, p99; the same from a node's kill on | 3.4 s; 4.3 s |
| Dashboard reads beside that load | 2,550 a second. Their CPU was lost in the noise of the load's |

A profile of reads is flat. Of about 700 samples that belong to them, finding the figures has 77, writing JSON 57, and CBOR between nodes up to 190. The rest is HTTP, routing, witnesses and futures, in many small parts.
