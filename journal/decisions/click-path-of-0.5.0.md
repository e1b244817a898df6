# The click path of 0.5.0: three small changes, and what stands in the way

**We do not pass ClickHouse.** An attempt takes 2.0 to 2.3 µs with the Java client, where ClickHouse takes 1.85 and the target is 1.5. Of seven targets, one is met in part.

| target | result | what stands in the way |
|---|---|---|
| Above ClickHouse, saturated | [2.97, 4.06 and 3.57 million/s](#the-finished-code) against 5.40 and 5.39 | CPU: two of those runs had over nine of ten cores busy. The third had six, and was not traced |
| 1.5 µs an attempt | 2.32, 2.03, 2.32, without the recount | [The stages](#the-stages): work on each row behind the log is 1,200 to 1,500 ns, in nine stages of which none has over 250 |
| 4 million/s within a p99 of 50 ms | Missed even at 2.5 million, with a warm sender: 65, 57, 168. At 3.5 million, 117, 124, 103 | 6.6 to 8.7 of ten cores are busy at those rates, and the p50 is 22 to 45 |
| JSON, 2.8 million/s within 50 ms | At 2.4 million the p99 was 215, 38 and 602 before the changes, and 0.4.1's 262, 32 and 205 | 3.1 to 3.3 µs, so 2.8 million need nine cores. The compilers had a quarter of that |
| 130 bytes sent, 160 written | 168 to 201; 220 to 251 | The archive's two copies are 64 of those sent and 96 of those written. [Writing once](write-each-click-once.md) meets both, and lost for other reasons |
| 1.5 cores at 250,000/s | 1.43, 1.28, 1.73 | That leaves out the compilers, about 0.4 core at that age, and the recount |
| 3,000 small senders | Not timed here | It needs [thirty machines](small-senders.md) |

## Method

Three primed nodes had 10 cores and one disk of a quiet 32-core AMD EPYC virtual machine, a new one for each of two sittings. The traffic was the default with `--uneven`, and **every run with a result was exact** in 300 advertisers.
[`run.py`](../experiments/click-path/run.py) runs phases one after another on the same nodes. They are short, since the disk slows after about 17 GB of new files. Bytes are of 5 s, and so depend on when segments rolled.

## The first sitting: no regression

One cold pair on a busy machine had suggested that the packed wire or the entries in flight had halved the rate. They had not. 732b362d, ClickHouse and 12d88317 alternated.

| phase: warm-up + measured, s | figure | 0.4.1 | 12d88317 |
|---|---|---|---|
| JSON, 250,000/s: 10 + 7 | Cores, over half of it the compilers' | 4.68, 4.77, 4.87 | 4.91, 5.56, 6.04 |
| | p99, ms | 18, 16, 18 | 24, 108, 282 |
| JSON, 2.4 million/s: 8 + 6 | µs | 3.23, 3.44, 3.79 | 3.39, 3.44, 3.85 |
| Java client, 3.5 million/s: 3 + 8 | µs, with a profiler | | 2.61, 2.62, 2.51 |
| | p99, ms | | 271, 420, 1,240 |
| Java client, offered 5.5 million/s: 3 + 8 or 9 | Million/s | 3.37, 3.46, 2.58 | 3.53; two runs passed the script's time limit |
| | µs | 2.81, 2.64, 3.75 | 2.75 |
| | Bytes sent | 295, 309, 347 | 171 |

ClickHouse confirmed 5.39, 5.41 and 5.27 of 5.4 million, at 1.85, 1.84 and 1.89 µs, with 379 to 559 parts unmerged.

**The first two rows are worse.** Those phases began right after ClickHouse's runs, and in two the disk wrote 650 and 1,500 bytes an attempt, not 435. So its writeback is a suspect, but we did not run them in the other order.

## The beat

A round costs the same whatever it carries, and a beat of 5 ms makes 200 a second. Within each run [a patch](../experiments/click-path/knobs.patch) changed the beat every 5 s. Figures are cores without the compilers, and the p99 in ms.
The order was always the same, so in the first row, which has one cycle a run, the later beats had slightly warmer code.

| case | 5 ms | 10 ms | 20 ms |
|---|---|---|---|
| 250,000/s, three runs | 1.93, 1.85, 2.37; 17, 14, 16 | **1.43, 1.28, 1.73; 18, 17, 19** | 1.25, 1.12, 1.41; 26, 27, 28 |
| 25,000/s, one run † | **With no beat: 1.21, 1.30, 1.31; 11, 25, 25** | 0.99, 1.04; 16, 17 | 0.82, 0.84; 30, 26 |
| Three regions, five nodes, 250,000/s, one run † | **3.51, 3.92, 3.93, 3.84; 126, 124, 101, 122** | 3.28, 2.96, 3.69; 135, 107, 119 | |

† Side by side with a saturated cluster, which shows in the tails. The regions had their data in memory, and their p99 is the far one's. Bold is what the product does.

**So 10 ms is now the usual beat:** over a quarter less CPU, for 1 to 3 ms of the p99. The next step saves a third as much and costs 9 ms.

But a sender that waits for each answer would lose half of its rate. No count of writes tells it from a steady stream, and between beats nobody watches the sockets. So `WaitingSenders` tries both beats for a second of each minute,
and keeps the short one if the long one costs a quarter of the writes. The figures above are of fixed beats. With the rule, two waiting connections to one busy node averaged 270 writes a second over a minute, where the long beat allows 200. A few waiting senders among many others get the long beat.

| not built | why |
|---|---|
| A beat at 25,000/s | It saves a quarter of a core in all, and [doubles the p50](one-beat-and-packed-threads.md). Even 20 ms leaves 0.8 core |
| The long beat across regions | It saves about 13%, or 0.1 core a node, but the near regions' p99 is [50 to 59 ms](../measurements/three-regions.md) already. That is about [what the entries in flight cost](entries-in-flight.md#measured), so the same trade buys it back. It doesn't explain all of the rise from 1.6 to 2.1 cores on real machines, which we did not profile |
| 20 ms near saturation | It saves [130 ns](longer-beat-near-saturation.md) just where the p99 has no 10 ms to give. Past that point commits take over 20 ms, so by reasoning entries are that far apart anyway |

## The stages

Nanoseconds an attempt over all nodes, at 3.5 million a second from the Java client. The last two columns are successive phases on the same nodes, so the last is the warmest.

| stage | 12d88317 | texts checked at once | and batches of 2,000 |
|---|---|---|---|
| **HTTP, checking blocks, and answers** | **332, 312, 332** | **311, 272, 341** | **229, 223, 252** |
| Peers and Raft | 201, 181, 188 | 215, 192, 215 | 207, 207, 227 |
| Waiting and waking | 101, 93, 77 | 113, 96, 86 | 110, 100, 102 |
| The logs | 114, 103, 99 | 128, 108, 118 | 114, 107, 115 |
| Lookups, old retries and proposing | 216, 191, 221 | 241, 200, 230 | 195, 186, 209 |
| Apply | 205, 181, 186 | 218, 190, 201 | 212, 191, 202 |
| The id table | 134, 126, 138 | 148, 127, 160 | 95, 104, 90 |
| Locators | 79, 72, 86 | 90, 67, 81 | 121, 76, 77 |
| Write Parquet | 186, 177, 173 | 188, 176, 191 | 252, 161, 164 |
| Copy files | 97, 97, 84 | 155, 104, 86 | 131, 99, 77 |
| Check Parquet | 93, 93, 91 | 92, 82, 73 | 176, 123, 103 |
| Verdicts, 1% of the items | 197, 174, 200 | 202, 195, 207 | 179, 164, 188 |
| The ledger and its merges | 263, 332, 198 | 129, 304, 186 | 137, 110, 132 |
| The compilers | 256, 406, 289 | 176, 272, 470 | 84, 93, 200 |
| **All, with the rest** | **2,610, 2,620, 2,510** | **2,500, 2,460, 2,800** | **2,320, 2,030, 2,320** |

**Only the first row's gain is ours.** The rest of the last column is age and luck: fewer compilations, a table that split less, and no merge of the ledger in its window.

- **Batches of 2,000 clicks** took off 82, 49 and 89 ns, part of which is warmth. Only a sender of over 100,000 clicks a second for each leader fills more than 500. Verdicts and credits stay at 500, since each costs a shard far more.
- **One check of a block's texts** replaces two short loops a row, which had taken 22 to 25 ns. `ParserBenchmark`'s best rounds fell from 120, 132 and 134 ns to 99, 107 and 96, and with long rows from 283, 299 and 300 to 223, 233 and 214. It is too small to see in the table.

These were not built. Together they are under a tenth, and two are new formats.

| idea | the most that it could gain |
|---|---|
| Verdicts as packed rows | [About 30 ns](fewer-writes-less-compiling.md#what-was-not-built). The rest finds clicks and histories, and no method of it has over 20 |
| One buffer from socket to log | 45 ns, by the same page. Sending frames takes 40 to 50 in the kernel and their checksums 15, and both would stay |
| UUIDs as 16 bytes in Parquet | Their digits take 22 to 24 ns to write, and the check's decompression about 20. The archive would no longer have one text column of ids |
| Keys computed once | About 25 ns. The repeats are the checks that a shard stores only its own ids |
| No polls for safepoints in counted loops | Nothing in `ParserBenchmark`: medians of 154 to 170 ns, against 158 to 168 |

## The recount beside a peak

A cluster's first slice of [the quick recount](recount-as-files-land.md) begins after 16 million rows a shard, so short runs never meet it. In a longer profile of one node at 640,000 attempts a second, it had a quarter of the CPU outside the compilers.
Giving way doesn't help, since that ends once the cores are full. In one run on eight cores, beside other clusters and far behind, three nodes confirmed 2.02, 1.91 and 1.90 million a second, and then 1.50 and 0.82 once they were let recount.
Their backlog grew meanwhile, so that may overstate it.

So a full slice now waits while the cores are over half busy, until the rows that wait span an eighth of the time that is left to the cut. On cores that are always busy it then needs an eighth more speed than the clicks, and the last slices are as before.
**That CPU is deferred, not saved.** It is 1.9 to 3.4 µs an attempt on each of two replicas, as measured on a busy machine, which is more than the whole click path. No figure on this page has it. A day's average is a tenth of its peak, so there is room afterwards.

## Other traffic

One run each, side by side on eight cores, with the data in memory: the Java client at 1 million a second, from second 28 to 36.

| traffic | µs | of that, the compilers | p50 / p99, ms |
|---|---|---|---|
| The default | 4.58 | 30% | 15 / 27 |
| `--viral 0 --skew 0` | 5.38 | 22% | 15 / 28 |
| `--ids long` | 6.28 | 16% | 1,503 / 1,729; it confirmed 919,000 a second |

Long ids fell behind with two cores idle. [Later runs](#long-ids) point to the generator's one sending thread.

## The finished code

Two more sittings, at 17b48c47, each on a new machine. The disk was synced before each run on it, and then wrote a probe at 1.2 to 1.9 GB/s. Every run with a result was exact.

**On a contended host,** which kept the cores waiting for 72 to 438 s in each round of 150, `knobs.sh top` alternated with ClickHouse at 5.8 million a second. ClickHouse passed its limit of 70 s all three times, so these compare with nothing.

| offered 5.5 million/s, 24 + 10 s | runs |
|---|---|
| Million/s | 1.98, 2.20, 3.03 |
| µs, and the compilers' share | 4.15, 4.16, 2.96; 15%, 33%, 14% |
| Bytes sent; written | 177, 192, 162; 221, 256, 208 |

**On a quiet host,** [`steps.py`](../experiments/click-path/steps.py) sent rising rates from one generator with four threads, for 5 s each after a warm-up of 13 s. So the nodes were young, and the top rate is of a short window.

| Java client, offered million/s | confirmed | p50 / p99, ms | cores |
|---|---|---|---|
| 2.5 | All | 23 / 65, 22 / 57, 31 / 168 | 8.1, 6.6, 7.9 |
| 3 | All | 30 / 82, 26 / 64, 36 / 95 | 8.1, 6.7, 7.9 |
| 3.5 | All | 44 / 117, 44 / 124, 45 / 103 | 8.7, 7.1, 7.9 |
| 5 | **2.97, 4.06, 3.57** | Behind | 9.3, 9.7, 6.1 |
| ClickHouse at 5.4, after the first two: 8 + 9 s | **5.40, 5.39** | 213 / 360, 205 / 381 | 10.0, 10.0 |

We had reckoned 4.3 to 4.9 million from the CPU at 3.5. That was wrong: **the top rate shows no gain over 0.4.1's two thirds of ClickHouse,** and the first run confirmed less when it was offered more.
No thread of the generator was over 61% busy in that step. ClickHouse took all that it was offered, so its top may be higher; it left 540 and 420 parts unmerged.
The highest rate within 50 ms lies under 2.5 million, and was not found. The sittings had no time left for plain JSON's, or for ClickHouse's third run.

### Around a cut

`steps.py LABEL 0.25 8 41 --seal-after 45s`, on three clusters side by side, with eight cores each, one disk and the same cut. It was each cluster's first cut, of a day of about 8 million attempts.

| build | each second's p99, ms: the five before the cut | the ten after it | sealed after, s |
|---|---|---|---|
| 0.5.0 | 21, 24, 22, 21, 19 | **99**, 28, 20, 21, 30, 36, **160**, 47, 23, **51** | 6.9 |
| 0.5.0 | 22, 25, 21, 17, 17 | **117**, 16, 22, 20, 30, 24, 32, 24, 28, 32 | 7.1 |
| 0.4.1 | 15, 15, 13, 14, 13 | 13, **109**, 15, 15, 17, **84**, 18, 18, 15, 32 | 13.2 |

**The target of 50 ms is missed,** for one second at the cut, and in one run again at the seal. 0.4.1 did about the same, and the cause was [traced later](around-a-cut.md). One second long before the cut had 116 too.
From the tenth second the script started three more clusters on the same cores, and all p99s rose to between 0.7 and 1.3 s, within 0.4.1's seal. Those three passed their time limit with no result.

### Long ids

Two clusters of eight cores ran side by side at 1 million a second, each with eight more for its generator and its data in memory. It was the first machine, in a quiet minute. One run each, of 20 + 8 s.

| sending threads | the busiest of them | confirmed, million/s | the nodes' cores | p50 / p99, s |
|---|---|---|---|---|
| One, the default at that rate | 92% | 1.06, catching up | 7.7 | 1.6 / 3.3 |
| `--threads 3` | 40% | 0.99 | 7.7 | 2.0 / 5.1 |

**Both are near their limits.** One sending thread makes about 1.1 million long ids a second, however many cores it has, which probably explains the earlier run's idle cores. So give `--threads` with long ids.
But with three threads the nodes filled their cores, at 7.8 µs an attempt, and stayed behind. We did not profile them, and changed nothing.

## What went wrong

- **The second sitting lost its saturated phase** to the script's own time limit, in all three runs. [Two more](#the-finished-code) repeated it, and lost runs to their limits too.
- ClickHouse was offered 5.8 million there, on a disk on which those runs had left their data. One run passed its limit, and two confirmed 4.04 and 4.63 million. We quote the better sitting.
- Its phase of JSON at 2.4 million had a second of warm-up, and so timed the generator's start: 2.62, 2.64 and 2.67 million a second, with a p99 of 438, 485 and 689 ms.
- On four busy cores, a beat of 10 ms showed no gain at 100,000 a second. Commits there were probably slower than either beat.
