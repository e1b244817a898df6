# Where credits live

## The problem

A campaign that was billed $200 for $120 could not be put right: voiding takes whole clicks off, and nothing adds a charge. A credit needs an id that is
unique for ever and among all advertisers, a number, a line on the next invoice, a recount and a place in the seal. A model of corrections had shown that an id which expires
lets a resent file credit twice. Clicks must not pay for any of it.

## Options

Only the last was built. The others were ruled out by reading the code.

| where | one id for ever | against it |
|---|---|---|
| Click shards, by the id's hash, like verdicts | Needs a new store: theirs forget after 62 days | A third kind of row in the hot entry format, the archive, the batches and the recount's SQL. A delta row has two bits for its kind, and all four values are taken. A shard that is split would have to hand its ids over for ever, where it now drops inherited files after 190 days |
| Ledger shards, by advertiser | Not across advertisers, without a claim in another shard first | Two writes for one credit, and a claim with no credit after a crash. The same file sent with a shifted column is exactly the case that must be caught |
| A new kind of shard | Yes | Founding a Raft group in a running cluster, and a new case in placement, backups, status and upgrades, for a log that is almost always idle |
| **The control shard** | Yes, from one log | One leader's throughput. It shares a log with tokens and seals. Its files never go cold. An invoice with credits needs two shards to be read |

Within the control shard:

| question | chosen | rejected, and why |
|---|---|---|
| Who finds duplicates | The leader, and the log holds only new credits | Each replica, from raw requests. That checks the leader at once, but applying would read files, so a damaged index would stop tokens and sealing too |
| The index | Sorted runs of 16-byte pairs on disk, merged by fours, probed in order | A map in memory, whose size and start time grow with age. An index for each period, of which a lookup would read all |
| When the ledger shard hears | At the seal, as one sum for each advertiser | As each credit comes. That is a second exactly-once stream with a watermark, and would make dashboards wait for the control shard |
| The cut | An entry in the log | The leader's clock. A new leader up to 2 s behind could stamp a credit into a period whose invoices are written |

## What old readers see

A program written for 0.3.0 adds up `cost_delta_micros` from the feed, keys lines by ad and day, and may load a CSV by position.

- Credits are a numbered ledger of their own, not revisions of a window. In the feed they would need a made-up ad and minute, and would spoil its sums.
- On an invoice they are a second list beside `lines`. Within `lines`, a null ad or a repeated key would break such a reader.
- `invoices.csv` gains a column, and the seal its format 3, only from the cluster's first credit on. Adding them at the upgrade would break loaders that never meet a credit. Adding them only
  on days with credits would change the columns from day to day.

## Measured

Three nodes with 512 MB of heap each and the command, all on ten cores of a machine whose load average was about 80. So these are upper bounds. One run each; a million credits went to a million advertisers.

| step | 10 credits | 1,000,000 |
|---|---|---|
| Confirmed, on an empty ledger | 17 to 22 ms, and 87 ms for the first request | 16 s from a CSV file |
| Confirmed, after a million | 6 to 15 ms | 25 s for two million more |
| Preview; the same file again | | 20 s; 14 s |
| From the cut to the seal | 1.8 s, and 2.1 s after the million (40 credits each) | 9.0 s; 8.5 s for two million |
| One credit by id; one invoice | | 16 ms; 22 ms |
| `export`; `verify` | | 14 s; 12 s |

Three million entries with a reason of 42 characters took 325 MB on each replica. The preview stores nothing and was no faster than entering, so the log is not the limit.

A click's path has no code for credits. Whether a bulk of them takes time from clicks is not settled. At 100,000 attempts/s on cores that other programs shared, four runs of 15 s gave
a confirmation p50 and p99 of 40 and 919 ms alone, 23 and 93 beside a million credits, 13 and 59 alone, and 22 and 232 beside a million that the period's limit rejected. The noise is larger than any effect.

## Left open

- A leader that wrongly takes a known id for new is caught by the recount, but the period then never seals. A mend would be an entry by the sealer that reverses it.
- The limit of two million a period bounds the leader's sort, at 16 bytes an entry, and the sums in a ledger checkpoint.
- Sums by publisher could add an optional `source` to a credit: its packed form has five free bits for optional fields.
