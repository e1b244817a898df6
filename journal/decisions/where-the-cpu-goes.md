# Where an attempt's CPU goes, and what small changes still give

Superseded in part by [Fewer writes to peers, and less compiling](fewer-writes-less-compiling.md), which lowers the estimates for the compilers, verdicts and copies.

**Problem.** Saturated, three nodes take 2.7 µs an attempt, and four million a second need about 2.0. We looked for that gap in storage, the ledger, verdicts and the JVM's
options, without changing a stored byte or a check. **We found about 15 ns of the 700.** The profile is flat, and its large items need changes of design.

## The profile

One run of three primed nodes on six cores at 1.6 million attempts a second, sampled from second 35 to 50, before the changes below. The machine was an AMD EPYC virtual machine with
a load above 100, so the whole is 3,360 ns and not 2,700. Trust the shares. A second run of the same build fell behind, and took 5,040.

| stage | ns an attempt, all nodes | largest parts |
|---|---|---|
| Peers' loops and Raft | 437 | Sending frames 119 |
| The compilers | 430 | |
| HTTP, but for parsing and the answer's write | 286 | |
| Verdicts, 1% of the items | 234 | Applying 74, finding and screening 67, merging runs 48 |
| Parse and pack | 192 | |
| Apply attempts | 158 | Salting 55 |
| Write Parquet | 151 | Ids 26, SHA-256 24, the page cache 24, sources 22 |
| Write answers to their sockets | 145 | |
| Probe and look up ids | 139 | |
| The logs | 131 | |
| Copy and check files between nodes | 107 | |
| Update the id table | 103 | Splits 51, which end once it has grown |
| Check Parquet | 89 | zstd 23, SHA-256 17 |
| The collector's and the JVM's other threads | 78 | |
| Write locators | 78 | Scattering entries 40 |
| Old retries' reads | 77 | Two reads each |
| Merge the ledger's runs | 75 | |
| Sum deltas | 62 | Cache misses 25 |
| Ask whether a void waits, and end its wait | 57 | |
| Publish | 57 | |
| Entering compiled code after a marking begins or ends | 38 | See below |
| All else | 240 | |

zstd is not wasted on random UUIDs: `UuidPage` makes their frames without it, but for one trial page in 64. Only the check decompresses them, on purpose with a decoder that is not ours.

## What changed

A merge of four runs of 20,000 verdicts, 2% of them waiting, in memory. Two runs of 61 rounds each. All gave the same bytes.

| | least, ns a verdict | median | bytes allocated |
|---|---|---|---|
| Before | 334, 349 | 369, 404 | 1,477 |
| `CheckedFile` checks blocks in a buffer that each thread keeps | 345, 339 | 385, 453 | 1,071 |
| And a merge holds up to 131,072 waiting ids, where it read its inputs again for them; with a plainer comparator | 205, 204 | 292, 278 | 540 |

The first saves allocation, and no time that we could measure. The same holds for the ledger's cursors and copies, which now reuse their buffers too. The second should take 12 to 19 of the
merges' 48 ns an attempt. That is far below a cluster's noise, and was not timed there.

## What failed

| tried | result |
|---|---|
| Loading the places of 256 locator entries before storing them | Medians of 20 to 26 ns a row, against 16 to 22 |
| The parallel collector, for its cheaper barriers | `LedgerBenchmark`, side by side: 299 and 256 ns a row, against 280 and 288. One cluster at 800,000/s paused 2.0 s in all and 78 ms at most, against 0.6 s and 39 ms |
| `-XX:Tier0ProfileDelayFactor=1 -XX:Tier2ProfileDelayFactor=1` | 3.33 µs against 3.23 and 5.04, at 1.6 million/s. The compilers took 14%, against 13% and 19% |
| `-XX:Tier2ProfileDelayFactor=2500` | 6.5 µs against 5.8, at 800,000/s. The compilers took 19%, against 14% |

The clusters' figures are single runs, and can hide a gain of 10% either way. No option changed.

Those factors explain why a primed node compiles for minutes. In Java 25, a method that the rehearsal compiled but never found hot needs 250 times the usual calls before it is profiled.
A minute in, each node still began to profile 20 methods a second, and optimized 10. We guessed that those methods were slow meanwhile, and that ending the delay would pay. But all unoptimized
code is only 8% of the CPU at 1.6 million/s, with or without the delay. For the first 30 s the limit is the optimizer's queue.

**Marking costs the serving threads too.** When G1 begins or ends a marking, the next call of each compiled method goes through `nmethod_stub_entry_barrier`. Four or five markings fell in
the profile, and that took 0.9 s, over a third of it on the peers' loops. The likely cause is a `cpuid` instruction there, which takes 5 µs on this virtual machine. Segments are humongous objects, and their
allocation started the markings that we looked at. We did not trace what this does to the tail.

## What is left

Largest first. The gains are estimates, in the units of the profile above.

| | ns | |
|---|---|---|
| Time the steady state after five minutes; or a longer rehearsal on a quiet machine | up to 400, and part of the unoptimized 8% | The first saves users nothing, and must be stated beside any figure. The older release gains too |
| Fewer socket writes for answers and frames | 100 to 150 | A routing client's requests of 500 clicks should give much of it |
| Verdicts as packed rows from the gateway on, with a short path for an id's first void | 80 to 100 | Each is a record of strings, and each history two maps and a list. The leader finds each click twice |
| Copy files without passing them through the heap | 40 | |
| Reuse segments' arrays, or keep them off the heap | 40 to 60, and perhaps the tail | Fewer markings. Their readers must then be counted |
| Old retries: keep readers open, and read without the cache of open files | 20 | Mapped files would save 30 more, but turn a disk's error into a crash |
| Ask for waiting voids by the hash that the id index already has | 15 | Runs store the other hash, so it is a new format |
| A merge of four ledger runs without a general heap | 10 | |
| Parquet's write and check | 20 | Hashes, the page cache and the ids' codes are near their floors |

Without the first row these come to about 400 ns, or an eighth. So 2.0 µs needs the compilers to have finished, and most of the rest as well.
