# The export of clicks with their status

## The problem

A trial as an ad network would use the product found two gaps that stop adoption. One was that no export said which clicks were billed.
The audit export has the raw rows, and its SQL is 90 lines. A warehouse needs one row for each click, to join with its own logs.

## Options

| option | for | against |
|---|---|---|
| The cluster writes such files at each seal | No work for the user's machine | 67 GB more a day on every replica, for good, and a longer seal |
| The fast path's decisions, from the locators | No recount | The recount overrules them, so the rows could differ from the bill |
| One row a click with its present status | Simplest to query | A void 60 days later would rewrite an old folder |
| Iceberg tables | Deletes and merges | A catalog, and a large dependency. Users can add plain files to theirs |
| **The command recounts the sealed archive, and writes a row for each change** | Folders never change, and must add up to the seal | It fetches two days of archive |

## How

- The recount's SQL already finds duplicates and changed clicks. It now also keeps each changed click's id and verdict, in `turns`.
  The export runs only the passes that judge: the proofs and totals are left out, since the files have the seal's hashes and the result is checked against its sums.
- Billed rows are a scan of the period's files, less the duplicates' positions, 8 million rows at a time. So memory doesn't follow the day's size.
- A click can turn in a parent shard and turn back in its child. So turns are netted over all shards if ids changed hands within the period, and otherwise shard by shard.
- A turn is kept even if its sum is zero. Otherwise a later slice that retracts the first of two voids would leave the row naming a void that no longer stands.
- The study had the last export kept inside the warehouse's folder, to halve the next fetch. That would put 130 GB of raw Parquet where a `**` pattern or a sync to a bucket finds it.
  Working files now have no suffix, and one shard's are deleted before the next are fetched. The price: a stopped export begins again.
- `--open` has no folder for each day, because segments end at cuts and not at midnight. Files of one name are the same, so a flat folder also drops what a new shard inherited.

`RecountPropertyTest` compares every row with the model's, on logs of border cases, with hand-overs, backfills and several passes.

## Measured

A third day of the default traffic on one shard, with 16 cores of a busy machine; one run each (`experiments/large-days/day.sh`).

| attempts | elapsed, s | the command's CPU, s | written |
|---|---|---|---|
| 5.0 million | 8.4 | 33 | 174 MB |
| 50.0 million | 34.5 | 190 | 1.7 GB |

The difference is **3.5 µs an attempt, against a target of 3.** It was not profiled; the recount's own profile suggests that about half is the SQL's search for repeats, and a third writing Parquet.
The nodes' quick recount is no help as it stands, since it may only confirm totals.
