# Id lookups: old retries aside, one probe, and a table that splits

## The problem

At 1.2 million attempts a second, a profile gave the leader's lookup 426 ns an attempt. Over three replicas the fingerprint table's update took 200, of
which 130 was growth, and writing locators took 90. All reads of files ran on the shard's loop, so one replaying sender held up every click.

The floor for a new id is two cache misses, one in the table and one in the open segment, at 6 to 8 ns each when they overlap on huge pages, and about 25 ns to
parse and hash the row. An old id costs a locator block (3 to 4 µs) and a Parquet page of 256 ids (12 to 15 µs, half of it zstd).

## Results

From `IdIndexBenchmark` with `-Dids=64000000 -DhorizonIds=112000000000`, builds in turn, on four cores of a 32-core AMD EPYC VM at a load of 40 to 140. Each figure is
the mean of the last three quarters of each run. The lookup and the append are elapsed time and the rest is CPU, for one replica.

| build | runs | lookup, ns | append | locator and table | table, B/id | a random old id, µs of CPU |
|---|---|---|---|---|---|---|
| Before | 3 | 390 | 53 | 84 | 5.2 | 34–38 |
| Probes on arrival, reads in tasks | 2 | 356 | 42 | 86 | 5.2 | 19 |
| And home lines, staging and splits | 3 | 273 | 43 | 74 | 4.9 | 19–22 |

A log replayed in order costs 3 to 4 µs an id, since neighbours share a page. With steady expiry (`-Dids=48000000 -DhorizonIds=12000000`, one pair of runs side by
side) the lookup went from 305 to 253 ns, and locator and table from 72 to 91. **So over three replicas a table that no longer grows gains nothing.** Full lines make strays, and a sweep notes them afresh.

**The aim was half of each, and it is missed:** the lookup fell by 30%, and locator and table by 12%. Writing locators is unchanged.

Each change's own part, in ns an attempt, from one profile each at 40 million ids:

| change | part | before → after | |
|---|---|---|---|
| Read the home line, and the other only if a bit says so | the table's search | 141 → 88 | kept |
| Stage a new id with the probe that misses it | the entry's and the open segment's tables | 116 → 54 | kept |
| Split, finding each entry's home from its fingerprint | growth | 27 → 38 | lost |
| The same with no branch | growth | 27 → 32 | lost |
| Split, with a bit that marks strays and a reversed tag, so that an entry is only copied | growth | 27 → 27, at 4.1 in place of 5.3 B/id | kept, and then made to split at 85% |

The two that lost were steps toward the third, and have no patch.

## Wrong guesses

- **That a split would cost 2 ns an entry.** It costs 7, against about 12 for a build, and a doubling table splits each id twice. Builds were already rare in a
  table's first minute, because they leave room. What the split buys is less memory for the same CPU, and no reads of locators. Beyond about three minutes of steady
  growth a doubling would waste memory, so parts are built again as before.
- **That two choices of line were only for the load.** Filling the home line first left entries with no place at 96%, and one such entry sends a whole batch down the slow path.
  Up to eight kicks ended that.
- An [earlier trial](click-path-speed.md) of one-line probes gained nothing. This one reads the second lines in a batch of their own.

## Who reads the files

| design | | built |
|---|---|---|
| Every read on the loop, shared among cores while it waits | A replay holds the loop for 100 ms an entry, and costs twice the CPU in hand-offs, one for each id | before |
| Every read aside | A hand-off costs 64 to 144 µs, and at full rate nearly every message needs about 20 reads, or 200 µs, by arithmetic | no |
| **A few on the loop while they prove quick, the rest aside** | One slow batch sends the next aside. A new leader starts aside, so the simulation runs both ways | yes |

The leader can't answer part of a gateway's message, so the gateway sorts tokens into two lanes by their recent share of duplicates. Sorting by connection would also help
a replay that shares its token with live traffic.

Half a million random old ids a second would take 8 to 10 of this machine's cores, so a million attempts a second with half of them old is within reach only for
a replay in order. Cheaper random reads need shorter or uncompressed pages of ids. We did not time that case on a quiet cluster, nor with cold files. One run at 150,000 a second, half of them retries of
any age and with a node killed, ended exact.

## What the new timing found

The simulation's schedules shifted, and two of them met old faults. A replica that had lost both a void and its retraction passed its check, because their terms
cancel. And a checkpoint with a wrong segment number in its manifest had another segment's files deleted.

## Not done

Huge pages for the table. Its lines still take 67 ns of the search, where the open segment's slots, on huge pages, take 13. Parts of many sizes would need an allocator of our own, and a
part that outlives its neighbours would pin their memory.
