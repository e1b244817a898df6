# The check of files, maps, indexed histories and columns

A model that did not write the code tried these on real nodes, with the build `1f70e281`. All ran on four cores that the CI also used, so no time here means anything.

**No run lost a confirmed click or counted one twice, and every seal was exact. Damaged Parquet gave wrong rows, which is fixed. One small fault is open.**

| promised | run | result |
|---|---|---|
| An id's first row wins, and a file sent twice counts once | `together.py`: 190,000 rows, a fifth of them near repeats with other costs, as CSV, Parquet and slow pipes, through `import` and `backfill`. Four kills and two pauses of leaders | Each minute's cost in the feed equalled the first rows of 151,748 ids, less 3,000 voids. The preview was exact |
| The new `import` and `backfill` work with 0.4.1 and amid its upgrade | The same from 0.4.1, with each node rolled while a command ran, and two kills amid backfills | The same, for 151,990 ids |
| `feed`, `clicks` and `export` give what they gave | Against the commands of `12d88317` and of 0.4.1, with and without a kill | The same 636,580 and 648,485 rows. `verify` passed |
| `journal.csv` is the same when the shards sum it | Against a sum of the feed, on all nodes, and before and after `upgrade finish` | Equal |
| Reading on all cores changes no row | `same_rows.py`: twelve rough files of 9,000 rows. The stored rows against `--dry-run`, and the rows and errors against 0.4.1's | Equal. Footers such as `Total`, which are now refused on purpose, were taken out after a first run |
| The [five promises](../../docs/promises.md), with the index of histories only a cache | [`load.py`](../experiments/check-of-tables), seed 11: 24 days, 29 faults, and index files cut, flipped, stale, foreign or gone at four stops | All 565,221 facts held |
| The same | Seed 12: 10 days, only 20,000 ids to draw from, three kills of leaders and one stop with spoiled files | All 710,150 facts held |
| Bad input gets a clear error | `odd_parquet.py`: flipped bits, holes, cuts, joins and odd types | **Failed,** and fixed |

Real histories are indexed only from millions of voids on. So the runs of `load.py` had the build `variant.sh indexed`, which indexes every run and logs lulls from the first checkpoint on.
In the first run of `together.py` the faults began at fixed times, so some may have come before a command's first request. It now waits for the command's first output.

## What was found

- **DuckDB does not check a Parquet page's checksum.** In a file that had them, one flipped bit changed 62 rows' costs, and `import --dry-run` took them and exited with 0.
  Two files of one layout that were joined with `cat` gave the first one's rows alone, also with 0. `ParquetDamage` now refuses both before a row is sent, and both tests in `ParquetReadingTest` failed without it.
  It reads a file with checksums once more. A flip in a file without them can't be seen, and the manual says so.
- **A damaged `histories-index-*.cache` could restart its replica.** That happened once, for under 2 s, beside 44 times that a file was simply built again.
  By the code, a build that merges the file fails on the search pool, whose damage makes any file a suspect, and a suspect that no checkpoint names stops the replica. It was [fixed later](../bugs/replicas/2027-01-10-damaged-cache-restarts-a-replica.md).
- With no fault, but cores that were overloaded, `import` against 0.4.1 called about 6,700 new rows duplicates. The manual allows that for rows that it retried, and the bill was exact.

Not checked: real sizes, and so a change of leader within a map's build, which is too brief here. Nor a flood beside a modest token, spend as columns, a damaged map, or a growth.

## Running it

The scripts are in [`check-of-files`](../experiments/check-of-files), and each says how. The record was made in the folder of `variant.sh indexed`:

```sh
python3 $scripts/load.py --out run.pickle --seconds 170 --seed 11 --days 24 --rate 800 --pace 2 --set segment.rows=1000 \
  --caches histories-index --heavy tables,tables,killleader,kill --light pause,isolate,leader --calm 10 && python3 $scripts/check.py run.pickle
```
