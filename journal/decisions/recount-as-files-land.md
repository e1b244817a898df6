# Recount a day as its files land, on two replicas

**The problem.** The seal was the main job's long tail. On thirty machines half the recounts took 57 s and the last 140, because two nodes
were avoided and two others recounted twice ([the phases](../measurements/where-the-time-goes.md)). A third day with old voids cost 6.4 µs an attempt,
twice the click path. A profile put most of that in reading the same files again and again: SHA-256 49 ns, row digests 640, totals 230, finding repeats 448,
gathering 459, judging 626, old rows 476 and the day's index 274.

**The decision.** [A quick recount](../../docs/internals/sealing.md#the-quick-recount) goes through the day in slices, on two replicas of each shard. It may only confirm the ledger.

Since then, [a slice waits while the cores are busy](click-path-of-0.5.0.md#the-recount-beside-a-peak).

## How to count

| option | µs an attempt | why not, or why |
|---|---|---|
| The SQL with a head start of 30 minutes, as before | 4.1 to 4.9 | It helps only with a grace, and is lost with its node |
| The SQL in eight slices | 10.5 | Each reads its horizon again |
| A prototype: notes with proofs and sums, and one slice at the cut | 0.8 to 1.4 | With no grace, three quarters of it was left for the cut, which for a real shard is 4 to 8 minutes of CPU. It had no hand-overs and no bound on memory |
| The same in eight slices | 1.3 to 1.6 | It shows the price of slices: earlier rows are read a page at a time |
| **Notes of ids alone, and slices** | 1.9 to 3.4, on a busier machine, where the SQL took about 5 | Chosen |

A slice must decode its own files again anyway, since a twentieth of the rows are wanted, and those lie in every page. So the proofs and sums moved into that second reading.
A note then depends on no calendar, shard or hand-over, and holds no money. The price is that the hours of grace are summed for both of their periods.

Java judges only plain ids, and writes the same rows of `corrections` that the SQL would. Digests, sums by source and findings thus have one implementation.
All else goes to the unchanged SQL, in a table that stands for the whole files. Slices add up, so the SQL can take over at any slice: that is the answer to a full disk,
a stuck sender and a bug alike.

The prototype kept the notes of 63 days of verdicts, to know that a void's key was free. That is 27,000 files for each slice of a real shard. The days' indexes answer the
same question, so notes go by DuckDB's hash, which a test pins.

**The index is still made by the SQL,** at a fifth of what is left. From notes it took 42 ns in the prototype, and not 274. But the deciding recount and its second opinion
use that index too, so one bug in the Java could then adjust a right ledger. A check by DuckDB would cost half of making it (10.6 s against 22.6 for 48 million keys).

## Who counts

The plan was that any replica takes any slice, and that the leader repeats slow ones and checks that they tile the day. It was not built, and so not modelled.

- Once slices run all day, one or two segments are left at the cut. There is nothing to share out.
- A replica that takes a slice needs the notes of two days, and the indexes of up to 125. A stranger would first spend minutes to hours on those. So two replicas must keep them in any case.
- Carried rows, sums by source and findings would have to be joined across nodes.

So two replicas each do the whole, and the first to finish counts. The leader's old check of the rows' digest against the manifest shows that no segment was left out.
It doubles the recount's CPU, to about two core-hours for a real day of the whole cluster, and the indexes' disk. One follower, with a second that starts when it fails, would leave
a real shard's 7 to 15 minutes of CPU for a node that dies near the cut.

The followers depend on the voters alone. At 8 million attempts a second nodes were avoided 22 times in one day, and each would have moved a day's work.

## Measured

All on four cores of a busy machine, whose host took much of their time. Equal runs differed by 70%. [The programs](../experiments/quick-recount) are kept.

**A whole seal,** on one node: the third day of the default traffic, with 50.1 million attempts and 99,000 voids of the first day. One run each, from the same stopped folder, in a new JVM.
Both sealed the same figures with no adjustment.

| | before | after |
|---|---|---|
| CPU before the cut, less the start's 25 s | 0 | 99 s |
| CPU from the cut to the seal | 269 s | 21 s |
| CPU of the checks after it | 38 s | 34 s |
| **All, an attempt** | **6.1 µs** | **3.1 µs** |
| Of that, the JVM's compilers | 31 s | 24 s |
| From the cut to the seal | 154 s | 13 s |

The aim of 1.5 µs is missed. The recount's profile is now flat, at roughly: the SQL of the other ids 20%, the index 18%, decoding 15%, the search 9%, appending to DuckDB 8%, reading indexes 5% and SHA-256 3%.

**The end of a day of 432 million,** with two threads: short ids, 3% retries, 1% voids after up to 12 h, and no day before it. One run.

| slice | CPU, s | elapsed, s |
|---|---|---|
| The notes of the whole day, and 17 million rows | 59.5 | 33.4 |
| 16 million | 15.9 | 9.6 |
| 8, 4 and 2 million | 9.6, 7.1, 4.8 | 6.3, 4.5, 3.1 |
| **The last million, at the cut** | **4.2** | **2.5** |
| The same with nothing in the page cache, in a new JVM | 19.7 | **33.9** |

The cold run read 4.4 GB: half of each note, and nine pages for each earlier row. A real shard's files don't fit its node's memory, so expect the disk to set the time. Reading more pages at once is the next step.

**Three nodes on those four cores,** at 80,000 attempts a second across a cut with no grace, with one killed 20 s before it: sealed after 22 s, and `verify` passed. The cores were saturated, so that says nothing of the confirmations' tail.

Four faults were planted in `PlainIds`, one at a time: no look for older attempts, none for older verdicts, no comparison of costs, and a horizon that is 1 ms too long. The property test found each.

## Wrong guesses

- The search went through one note after another, and so through 3 MB of filter for each. That took 30 s for a day's seven slices. Going through a batch of notes one part at a time took 6.
- Old rows through parquet-java on one thread took 21 s for 188,000. The quick reader on all threads takes 6. The deciding recount keeps parquet-java.
- Appending costs DuckDB about 1 µs a row, nearly all in a flush for each 2,048. Fewer threads changed nothing. One transaction saves a third, which is 2% of the whole, and was left out.
