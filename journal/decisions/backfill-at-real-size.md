# A backfill at real size

A backfilled row must be compared with three days of segments: 1,300 of them in a real shard. 0.4.1 had a Bloom filter for every 16, on the heap, and room for 35 million ids of the billion
that it needs. Each other segment cost a row four reads of its locator. A row took 0.14 ms while the filters fitted, and 4.8 ms once a seventh did (K154). The target was 20 µs among 500 million ids.

## Options

Only the last was built. The others' figures are counted, at 1.5 µs a cached read.

| option | µs a row among 500 million | why not |
|---|---|---|
| The same filters, on disk | 47, for 31 groups | And a row that passes one still asks 16 locators |
| Sort a job's hashes, and read each locator once | 3 GB a sweep, so 20 at 150,000 rows a request | A request has 10,000 rows at most, and the API has no jobs |
| Keep such files always, as segments leave the horizon | 5 | 3.4 bytes and 20 ns for each click on each computing replica, for a rare event. It would also be a stored format |
| The fingerprint table for the last day, and files for the rest | 4 | The table names only an id's latest attempt, so reused ids would need a second way |
| **A map for up to 256 segments, on disk, made on demand** | 7, measured | |

A map is a hash table of blocks of 1 KiB, so it needs no directory in memory. An entry is 16 bits of the hash and one byte for the segment. One new id in 200 is led to a locator in vain.

- **A backfill makes segments of its own,** which it must search too. They get short maps, which are joined as in a binary counter.
- **A map is in stripes** of up to 8 million ids, so one row pays for a fifth of a second, and requests share the rest.
- **The loop never makes one.** It uses those that exist, and otherwise asks the locators.
- **A request that has waited over 4 s for maps is refused.** Its sender gives up after 7 s. If it were stored unheard, its repeat would call every new click a duplicate.

Nothing stored or sent has changed, so no gate was needed. A shard now also remembers answers for 14 s and not 6, since a node repeats a backfill for 12.

## The search

`BackfillBenchmark` times all that the leader's index does for requests of 1,000 rows, on real locators. The old rows are computed, so a repeat lacks the cost of its Parquet page.
Old and new ran alternately on a quiet machine (`experiments/file_jobs.sh`), with a node's default memory. The figures are µs of CPU a row.

| | 50 million ids, before | after | 500 million, before | after |
|---|---|---|---|---|
| New rows | 53, 50, 59 | 5.3, 5.8, 5.4 | 1,128, 1,160, 1,323 | 6.8, 7.2, 6.8 |
| Repeats, in order | 26, 25, 27 | 12, 11, 10 | 532, 548, 609 | 11, 11, 11 |
| Repeats, shuffled | 46, 43, 44 | 18, 20, 18 | 695, 692, 820 | 27, 31, 28 |
| The first request, s elapsed | 0.8, 0.7, 1.3 | 1.3, 1.5, 1.4 | 2.8, 2.0, 2.4 | 10.0, 10.9, 10.3 |

The target is met for new rows and for a backlog in order, but not for shuffled repeats: each opens a locator of its own. The maps cost 18 ns an id once, so the new way is ahead from the 6,000th row.

**The maps must be in the page cache.** With all files evicted three times a second, on a busy machine, a new row took 180 µs elapsed and 71 of CPU, a repeat 490 and 99, and a shuffled one 2,600 and 390.
That is one request at a time; a shard reads for 12. It is still a few reads a row, and not two thousand.

One real node with a heap of 512 MiB, on four busy cores, one run each of 200,000 rows. These are µs of all the node's CPU, with its compiler. A real node with 500 million ids was not run.

| | 2 million ids, before | after | 20 million, before | after |
|---|---|---|---|---|
| Preview | 64 | 28 | 185 | 26 |
| `--apply` | 44 | 26 | 129 | 33 |

A preview used to ask about each new click twice, the second time for the rules, and waited for each answer. It now does so only where a request's answer named a rule.

## What is left

- On the quiet machine a young node with no history spends 21 to 25 µs on an applied row, and spent 14 to 29. Of a node's samples, 38% were the search: it makes an object of each row, and packs and hashes its id five times.
  An eighth is on the loop, which searches the rows stored since the request came.
- An entry that applies at another position or stamp than its leader expected is still looked up by every replica, on the loop, and a follower has no maps. That costs what a request did before: over a second among 500 million ids.
  A cure changes what replicas compute, and so needs a gate.
