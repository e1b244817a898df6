# The check of the operator's tools in pairs

An independent check by a model, on unchanged nodes of 8a872738 and 0.4.0, with MinIO and a manual clock. Up to seven clusters shared four cores, at a few dozen clicks a second. Nothing here measures speed.

## Finds

- [After lost disks, a shard goes on from a former voter](../bugs/lost-history/2027-01-10-former-voter-revives-a-shard.md), and a day was sealed anew with 100 of its 400 clicks.
- [One rotten object stops all backups, all offloading, or a restore](../bugs/backups/2027-01-10-rotten-object-stops-offloading.md).

## What held

In the first three rows, a proxy spoilt up to a tenth of the calls to all buckets, and for a while a fifth. It gave 400, 403, 409, 500 or 503, or dropped, cut or altered the answer. That was off for restores and comparisons.
After every few steps, the dashboards and the sums of all seals had to equal the sender's clicks, voids and credits. No seal might change, and mostly an export was verified. Each row is one run.

| run | result |
|---|---|
| Random steps that overlapped, beside backups and offloading: added, removed and replaced nodes, emptied disks, kills, growths, emptied buckets, two `--survivor`s and two restores | Exact, with 8,750 clicks and 89 seals |
| Such steps amid the upgrade from 0.4.0, with nodes going back and forth and either release's commands. A bucket was replaced, `cold.dir` changed, and a node was killed and went back as the finish was asked for | That finish was refused, and the next held. Exact after a restore, with 13,340 clicks. An earlier run ended after its finish by the script's own error |
| Ledger runs were offloaded, with the real limits. Then an old disk, a restore with one empty bucket, the drop of inherited days, a growth, and a second such restore | The same entries and invoices each time. 288 seals were exact, and the 16 days with clicks verified |
| Rules were made and retracted while five backups ran and one shard grew to six | In four restored snapshots, with 59 to 150 rules, each rule agreed with its voids, before and after the replay |
| The runbook for a second founding, with continuous backups, four times | The empty cluster's backups were refused, and the real history came back whole |

## Leads

- **A second founding can outvote a node with the real history.** In two of those four runs, its click replica was marked as outvoted, and mended after the revival. By the manual, a survivor whose log is trimmed would then halt.
  Whether it could copy the other founding's checkpoint is unknown. Eight more starts beside a second founding set no such mark, and replaced no file.
- Each turn's publish reads its whole window again. After 24 clicks of one ad and minute had each been voided and reinstated 5,000 times, their ledger shard didn't answer for minutes. That was seen once, on starved cores.
- One failed call begins a day's offloading again. With 5% of the calls spoilt, tiny days took about 40 s each, so a full day may never end.
- The steps for a restore's gap don't say to make and retract the gap's rules again.
- Not run: the runbooks for halted replicas, full disks, clocks and refused certificates, and errors of the buckets amid uploads in parts.
