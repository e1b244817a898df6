# The click path of 0.4.1: nine prototypes, and ClickHouse at its top

The aims were 1.5 µs of CPU an attempt, and 6 million attempts a second on ten cores.

## Findings

1. **Both targets are missed.** All prototypes together take **1.8 to 2.2 µs** an attempt, against 3.1 to 3.5 for plain JSON. The best run had 1.77. No run reached 6 million/s.
2. **With the data in memory, the top rate rose 1.7 times:** 4.43, 5.26 and 4.73 million/s, against 2.38, 2.92 and 2.76. **On the one shared disk it did not rise:** 3.82, 2.33 and 2.83, against 3.26, 2.73 and 2.71.
3. **The disk is the next limit.** An attempt writes about 250 bytes over three nodes. Past about 900 MB/s a write took 4 to 12 ms, not 0.5, and the rate fell with cores idle.
4. **Most of the CPU gain is there today.** The routing client with JSON takes 2.53 and 2.56 µs. The native wire alone takes 2.38 to 2.69, so it showed no gain over that in the total.
5. **The native wire cuts the network** from 324–364 bytes to 189, and to **152** if the follower encodes the Parquet files. It also cuts the sender's CPU.
6. **ClickHouse is faster than the manual of 0.4.1 said,** which had us at 0.92 of its rate. It took all of 4.2 million/s in three runs, at 2.37 µs. [A later sitting](#clickhouse-near-its-top) had it at 4.0 to 5.4 million, and 0.4.1 at 0.63 of that.
7. **A flaw makes overload feed itself:** the leader encodes Parquet files again from Parquet. [See below](#overload-encodes-files-again).

## Method

Three primed nodes had 10 cores of a quiet 32-core machine (AMD EPYC), with the default traffic, `--uneven` and `--check 300`. **Every run with a result was exact,** and every safety check was on.
Each sitting, A to D, had a fresh machine. In C and D the builds alternated. Most runs had about 20 s of warm-up and 10 to 12 s of measurement. Network bytes are those of the loopback device.

*Native* is patch 1, with up to 4,000 attempts a request. *All* adds patches 2 and 4 to 9, and verdicts in requests of 600. *Slow beat* is a beat of 20 ms and a sender's linger of 10.

## Results

| case | sitting | offered, million/s | confirmed | CPU, µs | p99, ms |
|---|---|---|---|---|---|
| 0.4.1, plain | C | 4.2 | 3.26, 2.73, 2.71 | 2.93, 3.49, 3.52 | behind |
| All, slow beat | C | 5.2 | 3.82, 2.33, 2.83 | 2.24, 2.55, 2.19 | behind |
| The same | D | 3.8 | 3.37 | 1.80 | 3,224 |
| 0.4.1, plain, data in memory | D | 4.2 | 2.38, 2.92, 2.76 | 4.10, 3.34, 3.53 | behind |
| All, slow beat, data in memory | D | 5.4, 5, 5 | 4.43, 5.26, 4.73 | 2.20, 1.82, 2.02 | behind; 1,231 in the second, which caught up |
| ClickHouse, three copies, native, on disk | D | 4.2 | 4.20, 4.22, 4.21 | 2.37, 2.36, 2.37 | 280, 295, 318 |
| 0.4.1, plain, warm † | D | 2.2 | all | 3.14, 3.24* | 36, 58 |
| All, slow beat, warm † | D | 3 | all | **1.77**, 2.03* | 47, 52 |
| The same nodes | D | 4 | 3.97 | 1.87 | 189 |
| 0.4.1, plain* | C | 2.2 | 2.15, all | 4.44, 3.57 | 6,631, 39 |
| All, plain* | C | 2.2 | all | 3.08 | 38 |
| 0.4.1, routing* | A, C | 3 | all | 2.53, 2.56 | 51, 63 |
| Native* | C | 3 | all | 2.59, 2.69, 2.38 | 115, 39, 89 |
| All* | C | 3 | all, 2.96, all | 2.56, 2.35, 2.12 | 48, 240, 36 |
| All, slow beat* | C | 3 | 2.95 | 2.10 | 200 |
| All and patch 3*; the second with the slow beat | C, D | 3 | all | 2.19, 2.18 | 115, 97 |
| 0.4.1, plain* | A | 2.5, 4.2 | 2.29, 2.58 | 4.10, 3.68 | behind |
| Native* | B | 4 | 3.88 | 2.43 | 1,747 |
| Native*; the second with the slow beat, the third with 70 s of warm-up | A | 4, 5, 3 | 1.44, 3.70, 1.00 | 5.76, 2.37, 8.69 | collapsed |

\* With a sampling profiler. † After 99 s at 0.7 or 0.9 million/s on the same nodes, which took 5.4 and 3.1 µs.

Data in memory means tmpfs. It is not durable, and only shows what the cores could do. ClickHouse's gateway took 0.22 µs more on other cores, and its idle-priority merges fill spare cores, so 2.37 may be too high.

These runs say nothing, since their hosts were contended. In B, two of *all* confirmed 2.83 and 1.96 million/s at 2.85 and 4.8 µs, and two more gave no result. Six runs of ClickHouse at 5.4 and 7 million/s passed their time limit.

### ClickHouse near its top

One more quiet machine, on disk, alternating. All six runs were exact.

| system | offered, million/s | confirmed | CPU, µs | p99, ms |
|---|---|---|---|---|
| ClickHouse, three copies, native | 5.4 | 3.96, 5.42, 5.22 | 2.51, 1.84, 1.91; its gateway 0.19 more | 6,484, 432, 824 |
| 0.4.1, routing | 4.4 | 2.67, 3.70, 3.27 | 3.18, 2.39, 2.93 | behind |

ClickHouse ended each run with 645 to 690 parts unmerged, and counts 22 s old or more. It can't answer `duplicate`, and nothing fails over.

## Stages

Nanoseconds an attempt over all nodes, one run a column. The samples of the two warm runs probably include about 2 s after the load, so their shares are rough.

| stage | 0.4.1 plain, warm, 2.2 million/s | 0.4.1 routing, 3 million | native, 3.9 million | all, slow beat, warm, 3 million |
|---|---|---|---|---|
| HTTP, answers and dashboards | 457 | 207 | 110 | 85 |
| Parse and pack, or check blocks | 312 | 258 | 80 | 85 |
| Peers and Raft | 314 | 182 | 168 | 191 |
| Waiting and waking | 222 | 138 | 84 | 85 |
| The logs | 140 | 103 | 83 | 89 |
| Lookups, old retries and proposing | 235 | 191 | 209 | 189 |
| Apply | 189 | 192 | 189 | 213 |
| Locators and the id table | 174 | 160 | 163 | 133 |
| Write Parquet | 167 | 168 | 163 | 175 |
| Copy files | 205 | 175 | 201 | 127 |
| Check Parquet | 135 | 103 | 120 | 132 |
| Verdicts | 218 | 148 | 187 | 181 |
| The ledger and its merges | 263 | 181 | 239 | 172 |
| The compilers | 121 | 249 | 324 | 112 |
| The collector and all else | 88 | 75 | 108 | 59 |
| **All** | **3,240** | **2,530** | **2,430** | **2,030** |

What the wire can touch is now 170 ns. About 1,300 is work on each row behind the log, in eight stages of 130 to 210.

## Each prototype

Patches 4 to 9 were switched on together, which gained 30, 340 and 260 ns in C. Each one's gain is read from its own stage in those runs. Their samples include 2 to 3 s after the load.

| patch | stage, ns, before | after | gain |
|---|---|---|---|
| 1, native wire, against routing JSON | Parse, HTTP and answers: 410 | 196, 193, 191 | **215 ns** there, but none in the total. **135 bytes** |
| 1, slow beat | Waiting, peers and logs: 505, 404, 448 | 374 | About 80 ns, in one run. The p50 rose from 20 ms to 30 |
| 3, the follower encodes | Write and copy: 308, 278, 283 | 378, 362 | **Costs 80 ns.** Saves about 35 bytes, in one run |
| 4, copies by `sendfile`, into the direct buffer | Copy: 262, 218, 188 | 133, 112, 123 | **100 ns** |
| 8, table sized at the start | Table: 89, 92, 84 | 65, 56, 52 | 30 ns, only while the table would grow |
| 7, twice the segments in memory, with larger verdict requests | Old retries and verdicts: 220, 211, 199 | 206, 182, 179 | 20 ns |
| 6, the follower holds changes longer | Apply: 191, 217, 202 | 216, 205, 195 | None |
| 9, three times the ledger's pending sums | Ledger: 77, 193, 144 | 152, 138, 75 | None seen; the runs are too short |
| 5, syncs every 4 MiB | | | None seen. It may cause the slow writes |

- **The sender,** with making its traffic, took 414 to 583 ns an attempt natively (up to 770 in collapsed runs), 634 and 766 with routing JSON, and 1,030 to 1,770 with plain JSON. Only the generator packs blocks; `submit`, the sink and `import` don't.
- **The node checks each block** for its lengths, every value's range, UTF-8 and the ids' one packed form, and takes keys and digest. Of 200,000 damaged bodies, `BlockFuzz` saw each refused, or read as sound clicks with the right digest.
  A body with two shards' ids is packed again. One bad click refuses the whole body. The digest no longer covers the packer, so a product should have the sender give its own.
- **The compilers** mostly take 240 to 380 ns in the first minute, and about 115 after two. A steady state of many minutes did not fit the disk.
- **Plain JSON** keeps patches 4, 7 and 8, about 150 ns by stage. One pair gave 3.57 and 3.08 µs. Its other 600 to 700 ns over routing go with requests of 100 and the hop, so larger requests are the cure.
- **One entry in flight** was not the limit up to 5 million/s in memory, where the cores were full. Pipelining was not tried.
- With a node killed at 250,000/s, patches 1 to 7 and 9 were exact, in one run on a busy machine. The tests, the simulation, seals and TLS were not run.

## What failed

### Overload encodes files again

In A, the native runs spent 1,407, 296 and 2,894 ns writing Parquet, not 165, and `AttemptPacker` was in those stacks. The cause is read from the code.
When the archive lags, `Segments.roll` writes the oldest segment on the loop and drops its rows. `LocalCopies.write` later makes the same files again, from Parquet and a row at a time. So the archive lags further.
Patch 2 takes the files that are there. No run with it passed 309 ns, but no run set out to provoke it.

### The disk

In all three saturated runs of C, writes slowed some seconds after 900 MB/s. In two they stayed at 5 to 12 ms and mostly 500 to 800 MB/s. In one, a lead moved too.
The disk may be throttled, or patch 5 and the unpaced copies may be to blame: the native run in B wrote 900 to 990 MB/s for 20 s at 0.4 to 1.3 ms. They were not timed apart.
Six million a second would need 1.5 GB/s, so **that target needs a disk for each node, or fewer bytes.**

## The way on, in order

| | work | gain | evidence |
|---|---|---|---|
| 1 | Patch 2, with a test | Ends one collapse | The cost is measured; the cure is not proven |
| 2 | Time ClickHouse to its top, and correct the manual. Show the routing client beside it | 3.3 to 2.55 µs, with no code | Measured |
| 3 | The native wire in the Java client | 135 bytes, and a third of the sender's CPU | Measured in the generator |
| 4 | Streamed copies, with their pace kept. TLS can't use `sendfile`, and would gain less | 100 ns | Measured without TLS |
| 5 | A beat that grows to 20 ms near saturation | 80 ns | One run |
| 6 | Patch 3, where the network is the limit | To 152 bytes, for 80 ns | One run |
| | **With 3 to 5, and warm** | **1.8 to 2.0 µs** | **Measured** |
| 7 | Verdicts as packed rows, whose click is found once | 80 to 100 ns | Estimate |
| 8 | UUIDs as 16 bytes in Parquet, which is a new format | 70 ns | Estimate |
| 9 | One buffer for an entry, from the socket to the log | 60 to 80 ns | Estimate |
| 10 | Only the leader looks for waiting voids; an id's key is computed twice, not four times | 30 ns | Estimate |
| 11 | The compilers end | Up to 110 ns | Estimate |

Steps 7 to 11 would give **about 1.5 µs only if all came true**, and estimates have been too hopeful before. Plan on 1.8 to 2.0 µs and about 4.7 million/s, with enough disk. Twice ClickHouse is about 10 million/s here, or 1 µs, and no route to that was found.
Checking Parquet while it arrives was left out, since reading it again costs only about 10 ns.

## The prototypes

Each was a patch on 732b362d behind a switch.

| patch | what it did |
|---|---|
| 1 | The generator sent packed column blocks, and the beat and the sender's linger could be set |
| 2 | A leader took the archive files that it had already written |
| 3 | A follower encoded the Parquet files itself, and copied none |
| 4 | Files were copied by `sendfile` on a connection of their own, straight into the buffer that the disk is given |
| 5 | Files were synced every 4 MiB |
| 6 | A follower held its changes five times as long |
| 7 | Twice as many segments stayed in memory |
| 8 | The table of ids was sized at the start |
| 9 | The ledger kept three times as many pending sums |

ClickHouse had three copies, native blocks in requests of 5,000, a beat of 70 ms, inserts of 120,000 rows and unsynced merges.
