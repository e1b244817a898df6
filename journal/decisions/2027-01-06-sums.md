# Sums, verdicts and the ledger's passes

All figures are from a 32-core AMD EPYC VM at a load average of 25 to 150. They are thread CPU time on four pinned cores, and the same
program varied by 15% and more between runs. Compare only those in one row.

## The problem

A profile of three nodes at 1.2 million attempts a second gave these, in ns an attempt over all replicas. The floor is an estimate.

| step | then | floor | what bounds it |
|---|---|---|---|
| Decoding rows | 82 | 35 | Each row's start waits for the last one's lengths: about 38 cycles |
| Summing changes | 180 | 30 | One replica, at one cache line a change |
| Verdicts, 1% of the items | 318 | 60 | 1.6 µs to apply one with warm caches, on each replica |
| The ledger's pending sums | 131 | 50 | Two cache misses a row |
| Publishes | 144 | 100 | A sort, and SHA-256 of 53 bytes an entry |
| The ledger's loop | 80 | 25 | Mostly dashboard reads and wake-ups |

That profile ended before the first merges of ledger runs. After a minute at 700,000 a second they took another 384.

The aim was half. It was missed: the changes below add up to about 200 ns of the 940, and about 60 of the 384. That sum is worked out from
the small benchmarks. The one cluster that was profiled afterwards shared its cores and did not keep up, though its totals were exact.

## What each change gained

| change | measured by | before → after | about, in ns an attempt |
|---|---|---|---|
| Followers hold changes, and sum only what they need | `OpenBatchBenchmark`, ns a change on a follower | 23.6 → 4.4 | 100 |
| | `ApplyBenchmark` with no verdicts, ns an attempt on a follower | 69.7 → 51.3 | |
| A table of 32,768 sums, not 4,096 | `OpenBatchBenchmark`, rows a change at 200,000 a batch | 0.385 → 0.311 | 35 |
| Deltas are unpacked by finding all their ends first, and hashed with one mix | `LedgerBenchmark`, samples in `PendingSums.add` | 2,790 → 2,370 | 15 |
| A run is read back once and keeps its fingerprint, which is cheaper to take | The same, samples in reading back | 3,010 → 1,720 | 5, and 60 in merges |
| Verdicts: no streams for each entry, one `MessageDigest` a thread, a radix sort of hashes | The cluster's profile, scaled by a step that did not change | 56 → 23 | 33 |

The two ledger runs were made side by side, and wrote the same files. Their steps that did not change differed by 6%, in the new one's favour.

### Followers that don't sum

Nearly all of a follower's batches were made, kept for a second and dropped unread. Three ways to put the work off were weighed:

| a follower keeps | for | against |
|---|---|---|
| The log entries | No work at all | They live just long enough for the collector to copy them: an estimated 25 ns, and longer pauses |
| Places in the open segment | No memory | Buffers are dropped on their own schedule, and verdicts' changes are not in them |
| **Each change as four longs, in chunks that are reused** | The same order, so the same bytes; no garbage | 4 ns a change |

A checkpoint must hold the undelivered batches, so those are summed after all. Its outbox is saved last, by when most are delivered: in the
cluster's profile that summing was 4% of the cost of `Changes`.

Two counters, of rows and of salted changes, follow from the sums, and must be alike on every replica. So the leader logs what it adds to them.
At first it counted a row as that left the table, so the counters still moved at the second tick after the last click. One simulated schedule read two
replicas on either side of that tick. Now a row counts from its first change, and the next entry has it.

### The table's size

| slots | rows a change, at 200,000 a batch | at 650,000 |
|---|---|---|
| 4,096 | 0.385 | 0.383 |
| 16,384 | 0.331 | 0.324 |
| **32,768** | 0.311 | 0.298 |
| 65,536 | 0.294 | 0.270 |

The time a change was 22 to 40 ns at every size, which is within the noise. With flat traffic no size saves a row, and the larger table cost
68 ns a change against 51. Migrated entries of 0.2.0 keep 4,096 slots, since the size decided where their batches ended.

## Wrong guesses, and what is left

- **Summing across the ticks between two deliveries** was not built. By the Zipf law it would halve the rows, but needs a table of half a million keys, and
  so moves the ledger's cache misses to the click loop.
- **Verdicts are not slow by their code alone.** `ApplyBenchmark` with 10% voids gave 1.64 µs a verdict before and 1.72 after, where a replica in a cluster takes 4.
  They come a few to an entry, so code and data are probably cold each time. Fewer and larger groups are the next thing to try.
- **While any void waits, every attempt is hashed once more** to ask the waiting set. The load generator's voids seldom wait, so the profile above lacks it.
  When they did, it cost about as much as decoding the rows.
- The first `ApplyBenchmark` timed a whole replay and showed nothing: three quarters of that was writing Parquet, since the test shard's segments were small.

## A second checksum for claims

A block's own CRC-32C cancels 16 of the 32 bits that the block gives its file's CRC-32C. A digest stored beside each file's reference would have changed
every checkpoint's format, and a non-linear checksum for blocks every file's. So the host takes a CRC-32 while a replica writes, and keeps it in memory until the replicas have compared it.

The first version deleted the outvoted file. The simulation objected, since a durable checkpoint still named it. Now the copy replaces it.
A schedule with faults then showed the older limit: a second replica copied the wrong file before any comparison, and it stayed.
