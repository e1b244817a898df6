# Spend is a compacted log in the leader's memory

To pace a budget, an ad server had to read the feed from the start of history, with a token that reads every invoice. It needs one number for each ad and
day. The aims: a snapshot of 3 million ads in under 10 s, a follower within 5 s at the peak, and no cost to clicks.

## Options

Only the last was built, so the others' numbers are arithmetic. A full day has about 500 million entries, or 100 million for each of five shards.

| option | cost | verdict |
|---|---|---|
| Sum the runs for each page | Every snapshot reads the whole day. So does a follower at each publish, nearly, since the ads that change are those with most entries | no |
| Send deltas, and let the reader add | No state, but the snapshot is as dear, and a page applied twice is wrong money | no |
| Store each day's totals with the checkpoint | No cold start. But every replica pays a lookup for every entry, asked or not, and it is more stored state to compare, mend and take back to 0.3.0 | no |
| The leader sums a day when asked, and then adds only new entries | About 90 bytes an ad, and a cold start after a failover | **chosen** |

## The order

Ads are listed by the publish that last changed them, then by id. An ad that changes moves to the end. So a snapshot and a follower are the same read, from
different places, and no snapshot has to be held still while it is paged. The order follows from the entries alone, so a new leader understands the old one's cursors.

Ordering by id, and filtering by publish, would have made every poll scan all ads. Ordering by arrival in the table would depend on when runs were merged, which
differs between replicas.

Summing is done by the reads themselves, a million entries at a time, in their token's turn. So there is no background job to start, bound or cancel. When room runs out, a later day
displaces an earlier one. By least recent use, two followers could have displaced each other's days for ever.

## Two wrong guesses

- **That views only move forward.** A step read only the run that held its slice's first publish. But reads take their view before their turn, so a slice that was begun
  in a merged run could go on in the runs from before the merge. It skipped all but the first, and totals stayed too low. A step now reads every run that overlaps its slice.
- **That a node leads one shard.** Each shard could take a sixth of the heap. One read of 15 million ads ended a node with 12 shards and 1,280 MB. The sixth is now divided
  among a node's ledger replicas, and the same read gets 429. One pool for the node would hold more while leaders are spread evenly, but a day that fitted could stop fitting in a failover.

## The role

A new enum constant used to need new records for all that hold it, which is eight for a token's role. `@Since` now marks a constant too. A record that holds it gets
version 3, so the guards that keep 0.3.0's way back open cover it, and all other tokens keep their bytes.

## Measured

Single runs on four cores of a busy shared machine. In the first table, three nodes with heaps of 2 GB and the Java client shared those cores
([Follow.java](../experiments/spend/Follow.java)).

| over HTTP | result |
|---|---|
| Snapshot of 3 million ads with one entry each: the first | 7.8 s, and the exact sum |
| The next three | 4.6, 3.9 and 3.7 s |
| The first after a restart, beside 100,000 attempts/s whose generator was on the same cores | 23 s, for 3.5 million rows |
| Following that load, with a pause of 1 s | 0.11 s to catch up, at most 0.34 s. The watermark was then 2.5 s old, at most 3.5 s |

| one shard of a million ads (`LedgerBenchmark DIR spend 256`) | CPU |
|---|---|
| The first snapshot, from 86 million entries | 7.2 s |
| Another | 0.2 s |
| A publish that changes 330,000 ads | 0.22 to 0.29 s |

## What misses the aims

- **A cold snapshot late in a full day** needs about 8 s of summing on five shards before its 4 s of pages. A follower waits those 8 s after a failover. The scan is one thread at 84 ns an
  entry. It could be split by advertiser, or a warm follower could keep the table too.
- **A follower is as fresh as the ledger, and no fresher.** From 30,000 deltas a second a shard publishes every 9 s, and every 45 s in a storm. The load above stayed below that, and the full peak was [run later](../measurements/spend-and-backups-at-the-peak.md).
  Publishing more often while someone follows would close the gap. It would also let a reader add entries that three replicas compute and keep for ever, which is a cost to clicks, so it was not done.
- Confirmations were slower during the snapshot under load, with a p99 of 0.2 to 0.8 s against 0.03 to 0.18 s later. The cores were full and the nodes had just started, so the run doesn't tell
  the snapshot's share of that.

## Toward a snapshot in 2 s

That leaves 6.6 ms for each of 300 pages, which follow one another. It has not been shown.

- A page's cursor now comes before its rows. The Java client asks for the next page at once, and reads rows as a stream.
- Rows are written without reflection, and a sum that fits a long without `BigInteger`.
- Ordering took 60% of the first summing, since each comparison missed the cache. Each advertiser's ads are now sorted as they are added, and the rest is one sort of longs.

| one run each, on four shared cores that lost much to their host | before | now |
|---|---|---|
| The first snapshot of a million ads, `LedgerBenchmark DIR spend 48`, CPU s | 3.7 | 2.9 |
| 3 million ads over HTTP from three cold nodes: the first and the next three, s | 24, 15, 14, 11 | 16, 13, 10, 10 |

The old code took 5.8 s on the same cores in a quieter minute, so these say little. A page is still a call to each shard and a round trip to the reader. From another region that alone is 300 round trips, which only larger pages would cure.

## Columns

A profile of five snapshots put the reader first: parsing 270 MB of JSON took its one thread 2 s each time. Writing it was a third of the nodes' work for spend.
The Java client now reads `/v1/spend/columns`, in [the command's pages](../../docs/internals/columns.md) of 60,000 rows. That is 50 round trips. It asks a node before 0.5.0 for JSON, with the same cursor.

| five snapshots of 3 million ads from young nodes, on four shared cores; one run each | s | the nodes' CPU, s |
|---|---|---|
| JSON, under a profiler | 20.1, 15.2, 11.0, 9.3, 10.6 | 54, 35, 23, 17, 20 |
| Columns | 11.3, 4.9, 2.2, 2.2, 3.1 | 37, 14, 6, 5, 7 |

Not built: several readers side by side, each with some shards. It would spread the parsing without making it less, and gives users a parameter to choose.
[Further runs](../measurements/2027-01-10-spend-pacing-and-reads.md) have the age in a storm and a failover.
