# Finding a revision's clicks

An advertiser who disputes a figure wants the very clicks. The ledger holds only sums, so something must lead from an entry back
to the raw rows.

| option | cost | verdict |
|---|---|---|
| Store click ids with each entry | 17 bytes a click or more, against about 2 for the whole ledger, and it undoes salting | Not built |
| Keep each publish's range of stamps, and run SQL over the archive | Stamps tie, and on a manual clock a whole test has one. The archive has no decisions, so every query must dedupe a day again. The newest minutes are not in Parquet yet | Not built |
| Keep each publish's range of log positions, and ask the click shards | A few numbers per source and publish. One scan of that range, with the decisions that the rows got | Chosen |

The salts are summed again from those rows and compared with the entry, so every explanation also checks the path from the click
shards to the ledger. It does not check dedupe, since it trusts the stored decisions. That is the recount's job.

**Verdicts were the hard part.** A verdict names only a click id, and may change nothing. So we find which of the range's verdicts
name a click of the window, add the window's own clicks in the range (a void may have waited for one), and run the real verdict
rules again over each id's history.

**A wrong guess.** The first version stored nothing new, and worked out which click a void had found from the locators. The property
test failed on 13 of 300 seeds, each time with a void on a click that the model had left alone. Our reading was that the id had been
used twice, and the click that the void named had since left the 62 days of locators. Each void now keeps the event time of the click
that it found (a few bytes). That removed the guessing code, and 400 seeds pass.

**The feed** first looked like "all entries in publish order". But a merged run is in key order, so one publish of it costs a scan of
up to 100 million entries. The cursor instead names a slice of publishes, which ends where a run ended, and a key within it. A reader
that is far behind reads each large run once, and one that keeps up reads only the small runs in memory.

## Speed of explaining, on a crowded machine

Measured through the API during `clickledger load --scale 0.1` (25,000 attempts/s), on three local nodes of a 32-core VM at a load
average of about 100. The data was under two minutes old. A `fraud` entry takes longer the more time lies between the clicks and
their verdicts, and clicks older than a day are read from Parquet files; neither was timed.

| step | requests | median | slowest |
|---|---|---|---|
| The viral ad's `on_time` entries (up to 21,700 clicks) | 6 | 64 ms | 337 ms |
| The largest `fraud` entries (up to 206 voids) | 6 | 80 ms | 119 ms |
| Small entries | 30 | 17 to 52 ms | 103 ms |
| From a click to its entries | 48 | 29 ms | 122 ms |

## Speed of exports, on a crowded machine

Three local nodes and the command shared a 32-core VM with other work (load average 45 to 75). The period came from
`clickledger load --scenario day --skew 0 --viral 0 --rate 800` on a manual clock. Times include starting the command.

| what | size | time |
|---|---|---|
| 400,000 invoices as CSV | 26 MB | 3.9 and 4.4 s |
| The same as NDJSON | 80 MB | 4.9 s |
| 2.7 million lines as CSV | 157 MB | 10 s |
| The same as NDJSON | 457 MB | 21 s |
| The feed | 6.8 million entries | 127 s |
