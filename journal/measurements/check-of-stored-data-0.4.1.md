# 0.4.1 opens what the four earlier releases stored

An independent check, made by a model in 75 minutes. It followed [Upgrading](../../docs/upgrading.md) on unchanged nodes of 08dd31eb, and in the runs marked * of 1df96aab.
They were processes on loopback, with MinIO for the buckets. Up to six clusters shared four cores of a busy machine, so nothing here measures speed. Each run was made once.

It found no lost data and no wrong figure, and one misleading line: [`upgrade status` promised a way back](../bugs/upgrades/2027-01-10-status-promises-a-way-back.md) that 0.2.0 and format version 1 lack. That is fixed.

## What was sent and compared

One sender ran throughout, on a manual clock. It sent clicks, repeats, voids before and after their clicks and retractions, and backfills and credits where the cluster had them.
Each stage added rules, tokens, and ids that the next stages went on with, mostly on another release:

- ids with 230 and 260 voids, and with 150 repeats of one void;
- from format version 1 on, one with 100 waiting voids and one too many;
- at least once, one with 21,000 attempts, and in the first three runs below and the first marked *, one with 51,000 voids.

After each stage, each ad's clicks, voids and cost had to equal the sender's own. Seals, sampled invoices, ledger pages and CSV files had to stay as first read, and revoked tokens had to get 401 on each node.
No replica might be mended, and no recount adjust anything. One cursor of the feed was followed through all releases, and had to give each entry once. A few random ids were judged only by the replicas' comparison and the recount.

## Upgrades

A rolling run went forth, back and forth one node at a time. Each run then finished the upgrade, added click shards, sealed, and verified exports. All totals were exact, with no mend.

| from | way | faults | distinct clicks |
|---|---|---|---|
| 0.4.0, with a grown shard, an offloaded day and continuous backups | Rolling | None | 34,441 |
| 0.3.0 | Rolling | None | 40,481 |
| 0.2.0 (c03bed4) | All stopped | None | 5,966 |
| 0.4.0 as above, with days that were offloaded amid the upgrade* | Rolling | None | 35,361 |
| The same, on 08dd31eb | Rolling | Each stop was a kill. Two emptied disks, two nodes left behind for a day, kills during a start, a kill of all nodes, and two nodes replaced by added ones of 0.4.0 | 106,856 |
| Format version 1 (62b83da) | All stopped | All were killed, and three more times as they started. One node was left on the old release for 40 s, and a disk was emptied | 7,749 |
| 0.2.0* | All stopped | The same kills. One disk was emptied before the first whole start, and one before the finish | 6,846 |
| 0.4.0 | Seven changes of release, and the finish | Each followed within seconds of `nodes shards --no-wait`, from one shard to nine | 30,527 |

For each of the four releases, 0.4.1 verified two exports that it had made, and restored a backup that it had made. Each restored cluster had the same totals and seals, knew the recent click ids, and sealed and verified a further day.
0.4.1 also restored the continuous backups that had gone on in one prefix through the upgrade.
0.4.0 and 0.3.0 restored and verified what 0.4.1 had made before the finish, and refused to start after it.

Four runs reported a rule that had stopped. That was the check's error: of the rules with a limit that a backfill wakes, [only one watches](../../docs/backfill.md). One run printed the rules' states, which showed that. The runs marked * had the corrected check, and reported none.

## What else held

| trial | result |
|---|---|
| History was lost on 0.4.0, and resent after the upgrade. More was lost on 0.4.1, and resent after going back | Both times the totals were exact. `status --wait` fails at each node until the resend, so resend before an upgrade |
| Files that 0.3.0 or 0.4.0 had voided were sent again, and retracted, by 0.4.1 | Duplicates, and then all clicks were billed again |
| Both releases took turns on one `feed` file and one backup folder | Each entry once, and 0.4.1 restored the folder |
| Cursors of the ledger, ads, counts, raw clicks and periods, and from 0.4.0 of credits and spend, crossed each change of release and the finish | The same pages, and exact spend |
| After the finish, an old release restored a folder of 0.4.1 | 0.4.0 gave exact totals, and 0.3.0 refused by name |
| A cluster that 0.4.0 had restored went forth before its gap was accepted, and then back and forth* | 25,533 clicks were exact, with no mend. Its backups from before and after the finish restored |
| With a real clock and `state.dir`, 0.4.0's generator sent 10,000 attempts a second for 8 minutes, which covered the way forth and back* | 4.8 million attempts, no difference and no mend. The longest gap was 1.4 s, and the slowest confirmation took 7.1 s |

## Not run

- 0.3.0 with faults beyond plain restarts, and rows that it had left in `rescued/`.
- The way back from copies of the folders, the release archive, and the systemd unit.
- Power cuts, partitions, a high rate, more than three nodes, and a node that goes back while the finish is under way.
