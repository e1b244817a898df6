# An independent check of the disks and the operator's tools

A model that wrote none of the code ran this on unchanged nodes of ab56a95c, as processes on loopback. Up to five clusters shared three cores, so no time here is a measure of speed.
The scripts are in `system-tests/src/test/resources/known-issues/operator/`. On those cores each took one to three minutes.

## Finds

Each control left the trigger out, and passed.

| bug | runs that showed it |
|---|---|
| [A torn last sector ends a shard](../bugs/replicas/2027-01-09-torn-sector-ends-shard.md) | 2 of 2 on all three nodes, and 1 of 1 on two |
| [A dropped log is deleted before it is compared](../bugs/lost-history/2027-01-09-dropped-log-deleted-uncompared.md) | 3 of 4. One of those needed the node to return twice |
| [The way back hides rescued rows](../bugs/upgrades/2027-01-09-way-back-hides-rescued-rows.md) | 2 of 2 |
| [Setting `state.dir` again loses the roster](../bugs/replicas/2027-01-09-state-dir-again-loses-state.md) | 2 of 2, and 1 of 1 in the form that loses only the founding |
| [A backup takes a 403 for damage](../bugs/backups/2027-01-09-backup-takes-403-for-damage.md) | 2 of 2 |
| [`status` hides the files that stop a shard](../bugs/replicas/2027-01-09-status-hides-files-that-stop-a-shard.md) | 2 of 2 on three nodes, and 1 of 1 on one |
| [`found` accepts an unfinished restore](../bugs/backups/2027-01-09-unfinished-restore-is-founded.md) | 2 of 2 |

One false message was seen once, and has no script. The runbook for a lost admin folder makes an empty file `founded`. `found` then says that it "names other disks".

## What held

Each ran once.

| trial | result |
|---|---|
| An upgrade from 0.3.0 at 12,000 attempts a second: five switches of release, one of them back, then the finish and two kills | 2.4 million attempts and 23,503 verdicts. `load` found the dashboards exact, with no mend and nothing set aside |
| Spare log files were flipped, zeroed, cut or deleted ten times under that load, on stopped and running nodes. A storing ledger replica's checkpoint and two files were flipped, and its leader killed | 3.24 million attempts, exact. Two logs were retired for a spare's first block, which is a known issue |
| Four kills during the restore of a grown cluster with cold days. Two nodes' folders held an older snapshot's restore, and one node started unfinished | The same seals, and all 10,500 clicks |
| That cluster grew again, and lost two machines. `nodes replace --survivor` with a `state.dir`, then `lost-disks-are-gone`. The survivor only stored three of the shards | All 11,000 clicks. Retries counted once, the day sealed, and two exports verified without the survivor |
| Four power cuts during one node's restore, and one right after it. Its ext4 image, mounted with `data=writeback`, was shut down with no flush | All 2,000 clicks, and an export verified |
| 300 clicks that 0.3.0 left in `rescued/`, sent again amid the upgrade | All billed |
| The runbook for `FileDamaged`, on five ledger files of a lone node | `status` stopped naming each once it was put back |

The totals under load are those that `load` compares. No record of single requests was checked, and those two runs sealed no day.

## Leads

All are from reading.

- One bad sector in a lone survivor's log may leave `lost-disks-are-gone` with nothing to go on from, as in the first find.
- With fewer replicas than nodes, an unfinished restore may leave one click shard with no checkpoint while the others confirm clicks. The new `init` that it needs would lose those.
- Rows that the new release itself sets aside, and revocations in `rescued/`, should be hidden by the way back too.
- `DropFolders.takeState` moves `files` two folders down, which should break its relative links to cold files.
- `nodes replace --survivor` falls back to the founding roster if the survivor's is damaged.

Not tried: damage to a storing click replica, `--survivor` on five nodes or amid a move, and the runbooks for halted replicas, full disks, offloading, clocks and certificates.
