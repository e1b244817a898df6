# 0.5.0 opens what the five earlier releases stored, and its README works

Made by a model in 80 minutes, with processes on loopback. They shared four cores of a very busy machine, so nothing here measures speed. Each run was made once.
The new nodes were of 410e4d62, and in the runs marked * of e31449b9. It found no lost data and no wrong figure.

## One node at a time

[`upgrade_by_the_manual.sh`](../experiments/upgrade_by_the_manual.sh) follows [Upgrading](../../docs/upgrading.md) on three nodes with TLS and the real clock, from the release archives. It takes a backup, goes forth, back and forth again, and finishes.
The load and `status --wait` were 0.4.1's (732b362d). Then the new release sealed yesterday, exported it and verified it. The last two runs linked the unpacked archives, to save disk.

| run | attempts | verdicts | differences | longest gap | sealed and verified |
|---|---|---|---|---|---|
| 10,000 a second, with reads | 7,800,000 | 78,869 | 0 in 40,001 advertisers | 1.2 s | 1,931,053 clicks |
| One click shard with 36 million attempts, and then 5,000 a second | 39,249,600 | 3,288,479 | 0 in 4,001 | 2.1 s | 31,633,897 |
| 25,000 a second, with reads* | 6,750,000 | 68,223 | 0 in 40,001 | 0.8 s | 1,695,946 |

- No seal needed an adjustment, and no node logged an error. The finish was refused while a node ran 0.4.1, and 0.4.1 refused to start after it.
- The first two loads lasted past the finish. The third ended during the second way forth.
- The slowest confirmations while nodes changed took 9.7, 2.8 and 6.5 s.
- A table of ids is saved before the finish too, so the second run waited for those files before it went back. 0.4.1 deleted them, and went on.
- Just after a restart, `status --wait` can say that a node "has missing or damaged files that no other replica has given yet". They were new archive files, and it passed.

A first try also ran `prime` before each node, as the manual says. That took the cores, and only one node had changed as the load neared its end, so it was stopped. That one `prime` had worked.

## Folders, backups and exports

[`stored_data.py`](../experiments/stored_data.py) has a build of the old release serve three nodes on a manual clock: clicks, repeats, and voids of the same day and the day before. The old release seals, exports, takes a backup, stores more, and is stopped.
0.5.0 then opens the folders and finishes the upgrade. It also restores the backup. Both clusters must:

- give the old seals unchanged, and each invoice at the sender's own sum;
- know all ids of the open day, and seal that day exactly, with no adjustment and no mend;
- export every day, and verify those exports, and the old release's followed by the new one.

| written by | format version | days | folders | backup | exports |
|---|---|---|---|---|---|
| 0.2.0, c03bed4 | | 2 | Exact | Exact | Verified |
| 0.1.0, 626ca14, and then 0.2.0 | | 3 | Exact | Exact | Verified |
| 62b83da | 1 | 2 | Exact | Exact | Verified |
| 0.3.0, b8b6c0a1 | 2 | 2 | Exact | Exact | Verified |
| 0.4.0, 483bcf3a | 3 | 2 | Exact | Exact | Verified |
| 0.4.1, 732b362d. One day was sealed with one node on 0.5.0, and one with two. Also run * | 4 | 4 | Exact | Exact | Verified |

`FixtureTest` adds killed clusters, rules, credits, backfills, hand-overs and a bucket.

## What pins format version 5

| stored | pinned by |
|---|---|
| A stopped node's folder | The fixture `0.5.0` |
| Budget changes in logs and files, a seal with overdelivery, its export and a backup, the role `budgets`, entries with tickets, clicks that came packed | The fixture `0.5.0-budgeted`, of 225 KB. Its two tests take 30 s, and their sums were worked out from the rules |
| Every named record | `GoldenTest`, whose `RELEASED` is 5 |
| Lulls, and entries in flight | Their bytes in `ClickEntryTest`. Real nodes need two million voided ids, or distance |
| A saved table of ids, and the index of histories | A hash of their bytes in `SavedTableTest` and `RunIndexTest`. A real table is saved from 30 million ids on |
| The recount's notes | The second fixture has some, but no test shows that they are read and not made again |

## The README

| from | ran | result |
|---|---|---|
| A clean clone, with no `JAVA_HOME` | `./clickledger demo`, and the block with a click of your own | Exact; accepted, duplicate and counted once; the console's page answered |
| | `mvn package -DskipTests` | The archive and the Kafka plugin |
| | `mvn test -Dquick -Pfast -T2` | 3,066 tests passed in 6 minutes, with 12 of CPU |
| That archive, with no Maven | The same demo and block, and [the first invoice](../../docs/guides/first-invoice.md) | The same, and 0.65 USD. Every file that its manual links to is in it |

The archive's README had asked for Maven, and now says what the archive needs. Maven's downloads were cached.

## Not run

- systemd, and the way back from copies of the folders.
- Faults or a high rate amid the upgrade, more than three nodes, and buckets.
- Going back with an index of histories on disk, since no run of verdicts grew large enough. By its code, 0.4.1 deletes every file `histories-*` that its checkpoint doesn't name.
