# Cheap old voids

## The problem

The recount went back to old files only where a row pointed, but it read them whole: the days around each void's time, and two months
of verdicts. Voids that are spread over 60 days point everywhere. So does one id that a probe sends twice a day, since a conflict is
judged against the click at the start of its chain.

The target was a day with 0.1% of its clicks voided evenly across the last 60 days, at 1.5 times the CPU and the reads of a day with none.
`OldVoidsBenchmark` has one shard with 10 million clicks a day in 288 segments, and such voids on every earlier day too. It ran with four
threads on a 32-core machine at a load near 30. Reads are all bytes that the process read, from the page cache or the disk.

| day | before: CPU | reads | export | after: CPU | reads | export |
|---|---|---|---|---|---|---|
| No old voids | 32 s | 2,820 MB | 834 MB | 27 and 28 s | 2,639 MB | 751 MB |
| 10,151 old voids | 195 s | 42,668 MB | 20,667 MB | 37 s twice | 3,420 MB | 752 MB |
| A probe | 190 s | 42,381 MB | 20,547 MB | 30 s | 2,648 MB | 751 MB |

So the voids cost 1.35 times the CPU and 1.30 times the reads: about 0.9 ms and 77 kB each. The figures after are with the indexes in place, and leave
out the carried files and the day's own index. Making that index adds about 4 s to each of the three days.

## Finding an old row

Only the last option was built. The figures of the others are estimates.

| option | why not |
|---|---|
| Skip row groups by their statistics | 10,000 voids touch 58% of the 17,000 files, each a single row group here, and every row group of larger files |
| Hints from the fast path, proven by a page read and a sealed list of the positions that are no clicks | It needs no index, but proves only that a row exists. A void with a rounded time, an unmatched void and a verdict's key all need proof that no other row does. Each would fall back to scanning days, so 30 wrong times would bring back the 60 days |
| A copy of each day's rows, sorted by id | One read for each void, but about 25 bytes a click beside the archive's 32, and a sort of wide rows |
| DuckDB with a filter on row numbers | It opens each file and walks its pages. The budget is about 1 ms for a void, all steps included |
| **An index of hash and place for each day, and page reads** | 5.2 bytes a click. It proves absence too, so there are no hints, and one path for all kinds of verdict |

Verdicts needed the index as much as attempts did. Two months of them are 17,000 files of 35 rows, and an id's earlier verdict can be on any day.

The fast path has a page reader already. Using it would let one bug give both sides the same wrong cost, so the recount has its own, on parquet-java's decoders.

## Nothing is settled

The plan was that a seal fixes what its recount found, and that later recounts build on it. I kept raw rows and no judgements instead, and judge the few
ids again.

- The rules' SQL did not change, and the manual's SQL needs no new case. An auditor can compare a carried row with an earlier export by equality.
- Periods of 0.2.0 have no settled record, and would have needed a second path. Now they lack only a cache.
- Repricing and backfill need old rows by id and day, which is what a lookup gives.

The price is that a chain of retries is followed again each day: up to 120 rows for an id, as only the first and last of each day matter. That is
nothing for a probe. With 100,000 ids that are each sent daily it would be a scan of 60 days again. An index that leads from a duplicate
to its click would mend that, but exports would then carry a judgement.

## The index is a cache, and the carried rows are not

| option for the index | cost |
|---|---|
| Every replica makes it | 0.4 µs and 5 bytes a click on each |
| One makes it, the seal fixes it, and the others copy it | 5 bytes on each. A second opinion would rest on the first node's work |
| **Each node makes what it needs** | The usual node pays 0.4 µs a click. One that stands in pays once for the days that the voids point to: 309 s of CPU and 37.8 GB of reads for all 60, where each day used to take 195 s |

Making an index takes 150 ns a row to decode and hash the ids, 20 for the filter and the place, 155 to sort and 30 to pass the keys to Java.
`Arrays.sort` took 67 ns, but needs the day on the heap.

I first meant to make the carried files again on demand, like the lists of conflicts. But the rows depend on the slices and on the Bloom filter's
false positives, and a later release would have to pick the very same ones for ever, or an old period could not be exported. So they are replicated.
Listing them in each checkpoint would have added about 650 kB in five years, so they move into a day's part. Which day is decided by the segment that is
open at the log entry, since replicas compare their parts byte for byte.

## Wrong guesses

- I took a page's CRC and a gapless offset index to cover every flipped bit. A test that flips each bit of a file found one that they don't: a changed
  column name in the schema made the column count as absent, which is legal for old verdicts. The footer's two lists of names must now agree.
- I expected an index to cost 0.2 µs a row. The sort alone takes most of that.

## Not measured

Reads from a cold disk. By my estimate a void touches about 15 blocks of 4 KiB, or 600 MB in all, while a plain day touches each of its 751 MB once however often it
reads them. By that count the ratio would be near 1.8.

## Checking it

`RecountPropertyTest` gives each of its ids only the old rows that its own rows ask for, which is stricter than before, when one id's need loaded a file for all.
It then recounts from the carried rows alone, and runs the manual's SQL on them. The simulation's stand-in recount writes carried files that differ from node to
node, and every sealed one must end on every replica, after restores too.

By hand, 300,000 old voids were recounted in 128 MiB with no spill. Three real nodes sealed nine days under load, with a probe, voids with exact and
wrong times, and retractions. Each node in turn was killed during a seal. Every total was right with no adjustment, the exports verified, and all
13 carried files ended on all nodes.
