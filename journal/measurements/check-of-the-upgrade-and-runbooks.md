# An independent check of the upgrade from 0.4.0, and of the runbooks

A model that wrote none of the code ran this on unchanged nodes of 4e8a2ddf, as processes on loopback with a manual clock. Up to four clusters shared four cores, so no time here is a measure of speed.

## Finds

Each control left the trigger out, and passed.

| bug | how often it showed |
|---|---|
| [One wrong listing deletes a sound snapshot](../bugs/backups/2027-01-09-wrong-listing-deletes-snapshot.md) | 2 runs of 2. 0.4.0 held |
| [`nodes trust` meets the wrong node](../bugs/lost-history/2027-01-09-trust-meets-the-wrong-node.md) | 9 commands of 10, in two runs |
| The runbook for `DiskInDoubt` let no token in if `admin` was revoked. It is corrected | 1 run of 1 |
| [Keys that are renewed in two writes end a restore](../bugs/backups/2027-01-09-half-renewed-keys-end-restore.md) | 2 of 2 |
| [A portal key on an unknown curve stops a node](../bugs/replicas/2027-01-09-unknown-curve-stops-node.md) | 2 of 2 |

## The upgrade

Three nodes of 0.4.0 had offloaded days, a grown shard and continuous backups. They went to the new release one at a time, back, and forward again, and then the upgrade was finished.
All the while one sender sent clicks, repeats, backfills, credits, retractions, and voids before and after their clicks. A few ids got thousands of random attempts and verdicts, with backfilled ones among them.

| run | besides | distinct clicks, apart from those ids |
|---|---|---|
| 1 | One node was killed in each round. Some ids passed the bound of 100 waiting voids | 126,040 |
| 2 | Growths beside one and three upgraded nodes, a stopped one, one after the way back, and one after the finish | 53,110 |
| 3, on 1d567c79 | As run 2, with seven rules, of which three were retracted, and `retract_if_found` | 42,910 |

In each run, nine advertisers' totals and the sealed credits equalled the sender's own. No replica was mended, no recount adjusted anything, and no seal or sampled ledger entry changed.
The random ids and the rules were judged only by the replicas' comparison and the recount.

The new release verified 0.4.0's export of an offloaded day. In run 1 it restored 0.4.0's backup, and the cluster's continuous one. In runs 2 and 3, 0.4.0 restored a backup and verified an export that the new release had made before the finish.

In run 1 the nodes that went back fell minutes behind, so the script went on though `status --wait` had failed. One thread dump showed a replica reading the archive on its loop, as in K95. On the new release they caught up.

## What else held

Each ran once, unless it says otherwise.

| trial | result |
|---|---|
| Three nodes of 0.4.0 were stuck in K98, with a million clicks backfilled again, and were upgraded in turn | The day sealed with no `upgrade finish`, and its export verified. `status --wait` failed after the last node, while the recount ran |
| After an upgrade with `admin` revoked, the admin folder was lost. Then a new token, a new authority, two lost machines and a reboot of the third, `--survivor` and `lost-disks-are-gone` | All 200 clicks were sealed, and the first token stayed dead |
| Two of five machines were lost, with three replicas, seconds after `nodes add --shards`. Then `--survivor`. Three runs, with other pairs | The growth ended, and all 3,000 clicks were sealed |
| `FileDamaged`, for a file that a new shard had inherited, hot and cold; `ColdDiskAway`; `OffloadCopiesMissing` | `status` and the alert's metric showed each. After the runbook, `status` was healthy, and the lost files' day verified |
| A proxy answered 404 for 0.2 s during a restore, five times | It exited with 1, and called no file lost |
| On 551d741c, with the listing's fix: one wrong name in one listing, at 38 places of a backup | No snapshot was lost, and seven backups exited with 1. Three snapshots restored |

## Not run

- The fixes for K113, K120 and K140 were only read.
- A power cut during a restore, which [an earlier check](check-of-disks-and-operator-tools.md) has run.
- The runbooks for halted replicas, full disks, clocks, refused certificates and a second founding. No alert was evaluated by Prometheus.
- An upgrade at a high rate, with a real clock, or with `state.dir`.
