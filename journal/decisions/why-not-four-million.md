# Why ten cores don't take four million attempts a second

**The targets are missed:** 4 million a second within a p99 of 50 ms, and 1.8 µs an attempt. Three nodes saturate at 3.0 to 3.6 million and 2.7 to 3.0 µs, and do worse when they are offered much more.
A last attempt changed nothing in the product, since no candidate showed a gain that a user would see. This page says where the rest lies.

## Each stage against its floor

One sampled profile, with kernel stacks, of three primed nodes at 1.6 million/s, about 50 s after their start. Other work shared their ten cores of an AMD EPYC virtual machine. The shares are scaled to that run's 3,310 ns.
Each sample counts once, so all waiting and waking is in one row. **The floors are estimates** for this design with every check. Those marked * are from [the work on columns](2027-01-08-columns.md); the others are rough.

| stage | ns an attempt, all nodes | in the kernel | floor | what lies above the floor |
|---|---|---|---|---|
| Peers' sockets and Raft | 412 | 122 | 100 | Work for each message |
| Waiting and waking | 313 | 247 | 50 | A round passes several threads on each node |
| The compilers | 256 | 21 | 0 | They end after some minutes |
| HTTP: reading and dispatch | 254 | 43 | 80 | Work for each request of about 100 clicks |
| Copying files | 228 | 109 | 80 | Chunks pass the heap |
| Parse and pack | 213 | 1 | 110* | Clicks are kept until the round ends |
| The ledger | 205 | 18 | 100 | Sums, sorts and hashes on two replicas |
| Verdicts, 1% of the items | 187 | 11 | 50 | Objects for each, and two searches for its click |
| Looking up ids | 181 | 20 | 80 | Cache misses, and old retries' files |
| Write Parquet | 168 | 51 | 85* | Fresh pages of the page cache |
| The logs | 158 | 99 | 60 | Up to nine syncs a round |
| Check Parquet | 143 | 48 | 70* | Reading the file again |
| Apply attempts | 137 | 2 | 80 | |
| Write answers | 136 | 128 | 100 | On loopback it includes the delivery |
| The id table and locators | 129 | 30 | 60 | Splits, while the table grows |
| The collector and all else | 191 | 35 | 50 | |
| **All** | **3,310** | **985** | **1,155** | |

By thread, the network loops have 21%, background work 20, replicas 17, the peers' loops 21, disk calls 11 and the compilers 8.

No stage lies more than a tenth of the whole above its floor, and no method of ours has 1% by itself. To reach 1.8 µs, most stages would have to lose over half of their excess.
The three rows for messages, wake-ups and requests have 750 ns of it. They need fewer threads and messages a round, which [shared loops](loops-are-locks.md) did not bring.

We saw three small wastes, and left them, since no comparison of clusters could show their gain. Jackson looks up a tagged field's reader anew each time (4 ns). A mark takes a seek and a write. Each uncached file gets a new buffer.

## Under overload

A second profile, of eight shared cores that were far behind, had the same flat shape, but the compilers took 28%. Its rehearsal had run on a busy machine too.

Its collector's log showed something else. When pauses miss their goal of 15 ms, G1 shrinks the young generation, here from 700 MB to under 200. But those pauses were no shorter, so they only came more often.
[A patch](../experiments/fixed-young-generation.patch) fixes the size, and starts markings at 60% of the heap, not 45%. The two options were not timed apart.

The builds alternated on a quiet machine, 21c22e65 without and with the patch, offered 4.4 million/s. All runs were exact. The collector's figures are for three nodes' whole lives.

`journal/experiments/thread_cpu.py PORT 0-9 10-21 4400000 --probe`

| | as it is | with the patch |
|---|---|---|
| Confirmed, million/s | 2.31, 2.65, 2.57 | 2.06, 2.26, 3.07 |
| CPU, µs an attempt | 4.12, 3.65, 3.75 | 4.57, 4.20, 3.05 |
| Pauses | 322, 265, 294 | 181, 145, 172 |
| Their sum, s | 3.9, 3.6, 3.8 | 3.0, 2.2, 2.2 |
| The longest, ms | 50, 61, 50 | 50, 51, 47 |
| Markings begun | 89, 82, 98 | 40, 13, 12 |
| The replicas' threads, cores | 2.34, 2.55, 2.42 | 2.26, 2.45, 1.75 |
| The generator's refusals, p99, ms | 288, 114, 105 | 125, 266, 188 |
| A lone connection's refusals, p50 / longest, ms | None; 5 / 180; none | 6 / 181; 6 / 222; 63 / 125 |

**The patch was not kept.** It takes a third off the time in pauses, but the longest stays, and two of its three runs confirmed less than any without it. The collector's threads have only 0.2 core anyway.
It may still help the p99 just below saturation, which we did not time.

**A node refuses quickly.** The last row is one more connection to the first node, with one request at a time. In three of the four runs in which it met refusals, their median was 5 or 6 ms.
[The median of 0.8 s](fewer-writes-less-compiling.md#what-was-not-built) was on four busy cores, and included the generator's own waits.

**Overload still feeds itself.** Five of these six runs stayed under 90% of a top rate of 3 million. In them the replicas' threads took 0.9 to 1.1 µs an attempt, against 0.57 in the sixth and in the profile above.
The clicks were 10 to 17 s behind their schedule. We suspect voids that [overtake their clicks](admission.md#voids-that-overtake-their-clicks) and must wait, but did not trace it. [A later look](longer-retry-after.md) found that the refusals cost more.

## A roll that holds its shard

A roll writes files on the loop only when background work is several segments behind, and that is what then bounds the memory. [The patch that shortens the hold](what-makes-the-tail.md#tried-and-left-out) still fails its test, with 4.2 bytes an id where 4 are allowed.
The likely reason is that a part shrinks only when it is 1.4 times too large, so its size depends on the steps by which it grew. The patch stays out.
