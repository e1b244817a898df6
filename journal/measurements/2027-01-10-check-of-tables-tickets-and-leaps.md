# The check of saved tables, tickets, streams, leaps and the upgrade

A model that did not write the code recorded what clients sent and got back while three real nodes failed under load, and held the record against the promises.
The builds were `e82c220f` and `f3906b96`. All ran on four shared cores, so no time here means anything.

**No run lost a confirmed click, counted one twice, or accepted an id twice. Every seal was exact. One small fault is open, and one node's death is unexplained.**

## What was checked

| promised | check |
|---|---|
| [1](../../docs/promises.md). An accepted click survives, and counts once | Each confirmed item is in the archive. An id is answered `accepted` no more often than it has clicks. Ids of any age are sent again all the time |
| 2. A seal equals a recount | Totals, lines and invoices equal a separate count of the archive, with no adjustment or mend. `verify` passes on an export |
| 3. Entries never change | Two followers of the feed get each entry once, the same, and with no gap |
| 4. Dashboards only move forward | Each figure is the ledger after one publish, and none goes back between any two nodes |
| 5. It refuses rather than errs | Nothing refused or unsent is stored, a minority serves nothing, and the cluster recovers by itself |
| [Saved tables](../../docs/internals/id-index.md#building-and-saving-it) are only a cache | Between a kill and the start, files are cut, flipped, zeroed, spliced, doubled or deleted, or replaced by older ones or by those of another node, shard or stripe |
| A [node's repeat](../../docs/internals/gateway.md) is not stored | No item is in the archive more often than it was sent. A miss is only noted, since no promise has it |
| The [time](../../docs/time.md) leaps, and the [upgrade](../../docs/upgrading.md) has a way back | Live clicks are confirmed with no operator after a stop. Each node goes to 0.5.0, back to 0.4.1, and forward again |

## Runs with a full record

Tables are saved only from about 30 million ids on, whatever the segments' size. So the *small* build differs in two constants of `TableShape`, and saves them from about 2,500.
These runs have a manual clock, and send clicks, backfills, verdicts, rules and credits. All but the fourth also have pauses and network faults.

| seed | build | stops | archived rows | stripes loaded | facts checked | result |
|---|---|---|---|---|---|---|
| 1 | `e82c220f`, small | A kill, and all with spoiled tables | 111,065 | 5 | 1.0 million | **Failed:** [a node died](#what-was-found). All figures were right |
| 2 | The same, from 0.4.1 | Nine changes of release and the finish, seven kills of one or all, an emptied disk | 273,172 | 372 | 2.4 million | Passed |
| 3 | `e82c220f`, small | Five kills of one or all, an old and an emptied disk, a growth | 115,223 | 231 | 1.0 million | Passed |
| 3 | The same | Three, with only other shards' tables | 48,657 | 28 | 0.4 million | Passed. It has no `verify` |
| 4 | `f3906b96`, small | Seven kills of one or all, five with old or foreign tables, an image, a crash loop | 114,490 | 288 | 1.2 million | Passed |
| 5 | `f3906b96` unchanged, from 0.4.1 | Nine changes of release and the finish, four kills of one or all, two old disks | 183,348 | 0 | 1.6 million | Passed |

## One run at full size

`e82c220f`, unchanged, with TLS and real clocks. One click shard took 39.8 million clicks, and saved all 256 stripes. Two senders kept sending marked clicks, new and old, through these faults in turn:

1. A full stop of 5 h, with half of each node's table files spoiled. Two nodes loaded 155 and 144 stripes, and built the rest. The third had saved none.
2. A kill of all nodes while they saved again.
3. An emptied disk. Amid the copy the leader was killed, and then the receiver.
4. Two kills of the leader.
5. A growth to two shards, with a full stop of 6 h as soon as the new one had files. Then another kill of all.
6. A backup and a restore, and then a start with the old cluster's table files.

All 319,700 confirmed resends were answered `duplicate`. The 148,850 marks were billed once each, to the micro. The recount equalled the fast path, nothing was mended, and `verify` passed.
The script took version 0 of the nodes' list for no answer, so the growth was asked for by hand. That line is corrected, and has not run since.

## What was found

- **A backfill's repeat can outlast its ticket.** A node repeats a backfill for 12 s, but a shard remembers answers for 6 s (`RecentWrites.KEEP_MS`). With the node deaf for 8 s, 100 of 100 new clicks were stored twice and
  answered `duplicate`. With 3 s none was. Counts stay exact. It was fixed later that day, by remembering them for 14 s. `backfill_repeat.py` shows it. Cutting off only the leader did not.
- **One node died with no line in its log,** in the first run, while it started with spoiled tables and about when it was paused. Its exit code was not recorded. Started by hand on the same folder, it recovered.
  The shell that had launched the run ended in that second, so a signal from outside is the best guess, and is unproven. The load now prints exit codes. No node died in any later run.
- Two voids were stored twice as the lead moved. Their request also had retractions that found no void, which is the documented exception.
- Five writes took 5.6 to 6.5 s with their node unpaused, on cores that were overloaded.

Reading the changes for tables and tickets gave no way to count a duplicate.

## Does the check see faults?

- A build that believes any stripe whose checksums hold was given other shards' tables. Seven rules failed, with 165 ids accepted twice. A shorter run of that build, with all kinds of spoiling mixed, **showed nothing**.
  So one short run is weak evidence, and seed 4 used mostly old and foreign tables.
- `plant.py` put 32 errors into a record, one at a time. The checker caught 29 in a short record. Two had no place there, and the withdrawn seal went unseen. It caught those three in the record of seed 4.
- The checker is that of 0.4.0. After the first run it was taught one answer of 0.4.1: a 409 for an id with no time that fits two clicks.

Not checked: five nodes, power cuts, leaps beside nodes of 0.4.1, stops that need an operator's steps, and DuckDB's fallback plans, which nothing here forced. Files were large enough for streams only at full size, where nothing confirmed which way they went.

## Running it

The scripts are in [`check-of-tables`](../experiments/check-of-tables). They need `cc`, and the full size needs libfaketime. From a built checkout:

```sh
scripts=$PWD/journal/experiments/check-of-tables
python3 $scripts/full_size.py
python3 $scripts/load.py --out /tmp/roll.pickle --old OLD_CHECKOUT/clickledger --heavy kill,killall && python3 $scripts/check.py /tmp/roll.pickle
$scripts/variant.sh small /tmp/small && cd /tmp/small
python3 $scripts/load.py --out /tmp/run.pickle --set segment.rows=1000 --heavy tables --spoil shard,stale,keep && python3 $scripts/check.py /tmp/run.pickle
```
