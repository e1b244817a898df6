# A new replica takes the recent days first

## The problem

A replica voted only once it had every file of a checkpoint. At full size a node holds 6.5 TB. [Separate machines](../measurements/restarts-and-replacements.md) copied 55 to 76 MB/s,
one file of a shard at a time, so a shard would have gone about a day with one vote fewer.

## What may wait

A replica holds 44 bytes an attempt: 32.3 of archive, 6.3 of locators, 4.2 of ledger and 0.8 of verdict histories. Had only the archive waited, a quarter would still have come first.
So old locators, final ledger runs and old statements wait too. The histories can't: every computing replica reads them as it applies a verdict.

**A wrong guess:** that applying an entry reads no old archive file. The eighth seed of the new schedule showed otherwise. A backfilled attempt recalls the voids that have waited for it, for up to 15 days,
from their rows. So 17 days of verdict files come first too.

## Reading a file that has not come

| option | |
|---|---|
| Read its pages from a peer, as from a bucket | A store's read blocks, and a replica's loop may be running on the node's loop, which the call needs. The simulation could not have run it. Not built |
| Call it missing, as after damage | A start fetches what is missing before it serves, a read of it stops the replica, and each file would have shown as a mend. So the two differ by one empty file on disk |
| Call such a replica unfit to lead | A stalled leader could then pass its lead to nobody |
| **Keep leads and recounts on whole replicas; else fetch the file ahead of the rest, and refuse meanwhile** | Chosen. Whenever a peer could give the page, that peer can do the work |

## Removing a replica

[A model](../experiments/new-replica/model.py) searches all states of three replicas on four nodes, with nodes that go down and disks that are emptied at any step. It was written after the code, and takes heartbeats to be current.

| rule | shortest failure |
|---|---|
| Those that stay and answer must serve, as in 0.4.1 | The newcomer votes, and the old replica is removed: two copies |
| They must be whole | The newcomer votes and goes down, and the old one is removed |
| So must those that are down | The old one is dropped while down, returns, and deletes its folder |
| No voter goes until all are whole, not even a dead one | Four voters with one dead can lose no other, for as long as the old days take |
| **A dead voter goes, and keeps its folder until all are whole** | None in 25,920 states |

A replica that no voter can help never gives its old files up by itself, since a former voter may have them. That takes an operator.

## Measured

[`run.py`](../experiments/new-replica/run.py) on a quiet machine: three nodes of three cores, not primed, with TLS and data in memory. Each has a network namespace with a capped link.
One click shard has 47 MB a day, and 2,000 clicks a second come meanwhile. The commit before and this one took turns. Seconds are from the start of the emptied node's process.

| | | before | after |
|---|---|---|---|
| 5 days, 2 Gbit/s | MB until its checkpoint | 237, 237, 239 | 192, 189, 189 |
| | Ready, s | 8.1, 8.4, 8.0 | 7.9, 7.4, 7.6 |
| | Confirmation p99, ms; 17 to 25 before the copy | 29, 65, 98 | 30, 27, 134 |
| 50 days, 2 Gbit/s | MB until its checkpoint | 2,362 each | 191 each |
| | Ready, s | 18.9, 20.0, 19.5 | 9.1, 8.6, 10.1 |
| | Whole, s | The same | 19.7, 19.3, 19.5 |
| | MB/s; a bare stream has 239 | 177, 171, 168 | 169, 168, 178 |
| | Confirmation p99, ms; 15 to 29 before | 31, 21, 28 | 26, 26, 41 |
| 20 days, 1 Gbit/s, 60 ms | Ready, s | 43.7, 40.9, 40.1 | 13.5, 12.7, 12.8 |
| | MB/s; a bare stream has 46 | 29, 28, 28 | 57, 58, 59 |
| | Confirmation p99, ms; 17 to 26 before | 16, 19, 26 | 29, 24, 22 |

- **Ten times the age costs no bytes before the vote, and 1.2 to 2.5 s.** That was not traced; the older cluster has ten times the manifests and seals to fetch. These days had no verdicts.
- **Far away, eight files at once double the rate,** to 125% of a bare stream, which its window limits. That is still under half of the link.
- **Nearby they gain nothing, and 70 to 74% misses the aim of 80%.** One file at a time gave the same, so the lanes are not the limit. The likely one is the [rate of copies](../../docs/internals/health.md#the-rate-of-copies):
  it begins at 56% of this link, and falls to 70% whenever it has filled the link's queue. The 5-day copies, which last 2 s, stay below its first rate. No run had it switched off.
- At full size with five replicas, about 380 GB of click files come first, and the ledger's newest days: by arithmetic, 37 minutes at 170 MB/s, and 110 at 58.

## Not built

| | what stands in the way |
|---|---|
| A new click shard that opens without its parent's old days | All its replicas would lack them at once, so no whole one could take its old voids. Its first recount indexes every old day, so the next seal would wait for the copy, which today only delays the growth |
| A restore that serves after the recent days | The same, and a running node would have to read the backup, which only the `restore` command does |

## Tests

`RecentDaysFirstTest` loses the newcomer's power, another node, or another's disk at each step of the copy; `-Dsimulation.stride=1` takes every step, and passed. So did 260 further seeds of its schedule with all faults.
Files that come side by side must not count on the same free room, so `CopyLanes` subtracts those under way.
