# 0.4.0 opens what earlier releases stored, and its README works as written

All runs had three real nodes on a busy machine, with builds from shortly before the release. The generator checked every total against its own.

## From 0.3.0, one node at a time

0.3.0's generator sent 15,000 attempts a second for 330 s, with voids and reads. Meanwhile all three nodes went to 0.4.0, back to 0.3.0, and to 0.4.0 again.
In each round one node was killed and two were stopped. Then the upgrade was finished, and the click shards grew from three to five, while a second generator added
10,000 a second. Both releases took backups into one folder in turn.

| | first run | second run, on a later build |
|---|---|---|
| Attempts confirmed | 5,850,000 | 5,850,000 |
| Differences from the generators | 0 | 0 |
| Longest gap in confirmations | 536 ms | 999 ms |
| Growth | 13 s | 13 s |
| Clicks of the day that was then sealed, exported and verified | 5,458,787 | 5,088,671 |

The last backup was restored to one node. It gave the same totals for a sample of advertisers, and its export verified with the same seal. 0.3.0's first backup restored too.

`nodes shards` got 409 before the finish. After it, 0.3.0 refused to start, though only with `cannot read Roster: Unrecognized property "growth"`.

## From format version 1 (62b83da) and 0.2.0

Each sealed a day of 1.08 million attempts, exported it, took a backup, and confirmed 5,000 more clicks. Then came the steps [with all nodes stopped](../../docs/upgrading.md#with-all-nodes-stopped).

| | 62b83da | 0.2.0 |
|---|---|---|
| From the start until healthy | 8 s | 12 s |
| The old seal, and sampled totals | The same | The same |
| The 5,000 clicks, sent again | All duplicates | All duplicates |
| A fourth shard, and another such day | Exact | Exact |
| The old release's export and four new ones, as one chain | Verified | Verified |
| The old backup and a new one, each restored and exported | Verified | Verified |

## The fixtures

`0.4.0.zip` has the same story as each earlier release's, so the same tests open it. What is new in format version 3 is in `0.4.0-grown.zip`, a killed cluster of three nodes:
two hand-overs, a seal with sums by source, and a log with a tail that was never committed. It has a credit and a backfill in each of three places: the sealed day, the backup, and the logs alone.

No fixture has offloaded days, since its test would need two servers. The golden file pins the fact and the receipt, and a unit test pins the buckets' keys.

## The README

The demo and the first click worked as written from a clean clone, with Java 17 as the default and no `JAVA_HOME`. They also worked from the release archive, unpacked into a folder
with a space in its name, with only `/usr/bin` and `/bin` on the path. Maven's local repository was already filled, and `mvn verify` was not part of this check. It found two blemishes, both fixed:

- On a machine with only a loopback address, each command printed Netty's warning about a hardware address.
- One page of the manual linked to a source file, which the archive lacks.
