# The map of shards is data

## The problem

A cluster can't gain shards. In 0.3.0 a shard was an array index: `partition * shards / 512`, worked out at each place that routed.
Going from three shards to four under that formula moves half of all ids. With 300 shards, some own two partitions and some one.

Growth is to work by hand-over: a click shard gives a part of its range to a new one. That needs ids that outlast a change, ranges finer
than a partition, and a shard that refuses what it has given away. This page is about those three. [The manual](../../docs/internals/shard-map.md) has the result.

## The key

| option | verdict |
|---|---|
| The 512 partitions | At most 512 shards, and loads that differ twofold long before |
| A new hash | Every stored id would be in the wrong shard |
| **The same CRC, rotated so that the partition comes first** | Each old shard is one range, and a partition can be cut into 8 million |

A CRC is linear, so numbered ids might have crowded into a part of their partition. They don't: `ShardMapTest` finds about 1,000 of
2,048,000 in each quarter of one. It also compares version 0 with the formula for all counts from 1 to 512.

Advertisers keep whole partitions, since the sealer compares each partition's sum with one ledger shard.

## Finding the owner

A binary search over the borders of 30 shards took 25 ns for a random key. A table by partition, with a scan from there, took 2 ns.
Both are one thread's CPU time in a plain loop, the median of five passes, on a busy machine. So `ShardMap` is a class with a table, and no bare record.

## Values by id

| option | verdict |
|---|---|
| Store maps from id to value | New formats for checkpoints, publishes, seals, rules, backups and cursors, each with a second encoding for the way back |
| Keep bare lists | Nothing tells an id from a place in today's list of shards |
| **`ByShard`, stored as the list** | No byte changes, as `GoldenTest` shows |

That rests on one rule: ids have no gaps, and are never used again. A shard that ended would have to keep its slot. Version 0 is
not stored either, since the cluster's definition implies it.

## The check of ownership

In 0.3.0 a misrouted click was confirmed and counted, perhaps twice. The recount then found it in the archive, and its day never sealed.

| option | verdict |
|---|---|
| Check when a request arrives | Not enough once ranges change: the entry that gives a range away can pass an admitted request |
| Check each id when its entry is applied | Right, but one bad request fails all that were joined with it. A follower of 0.3.0 would also store what the others leave out |
| **Both** | With fixed ranges the second never fires, so both releases agree during an upgrade |
| Each entry names the range for which it was cut | Followers would compare two ranges and no ids. It takes a new entry format, so it belongs with the next change of that |
| Leave out only the foreign rows | An entry's digest, lookups and batch ends all count its rows, and would be wrong |

An entry with a foreign id does nothing at all, not even its tick. The next tick comes within half a second. The check holds for old
entries too. One that 0.3.0 logged after its last checkpoint with a misrouted id would now be skipped; no fault is known that logs one.

A check takes 36 ns for a UUID, measured as above: it reads the row, writes the id out as text and takes its CRC. Three replicas make four
checks, or 0.14 µs a click. Its effect on a whole cluster's rate was not measured.

## What went wrong

- `WrongArchiveTest` hung. It misroutes a click to show that the recount stops the seal, and the shard now refused that click for ever. Its
  shards are now wrong about their ranges too, so the recount is tested as before. A second case shows the refusal.
- `ByShard` takes no null, and a rule gathered one from each shard when it had nothing to send. Most of `RuleLifeTest` failed at once.

## Left for the hand-over

- Storing later versions in the roster, and naming them in seals and cursors.
- Each use of `spec.initialMap()` outside a first state: the gateway's queues, placement, disk labels, backups and cold folders.
- A click shard's range comes from `initialRange()`, and must move into its checkpoint.
- The recount and `verify` take an id and a count, in `ShardShare`. A backup lists its checkpoints in the order of its own map.
