# No backup is taken while one replica of a click shard serves (open)

**Found by** [the independent check of entry ids and large writes](../../measurements/check-of-entry-ids-and-large-writes.md), made by a model.

**How it showed.** One node of three was down, and another's click replica failed at every start. It still voted, so clicks were confirmed. Three backups of three failed, on 4a5edbf5 and on 0.4.0.
It failed again on real nodes of 1df96aab. The simulation shows the same, but only if the shard has rows that are in no listed archive file.

**Cause.** A snapshot holds only checkpoints. A click shard's checkpoint waits until its rows are in listed files, and a file is listed once a majority holds it and a second replica has checked it.
A replica that can't start does neither.

**Attempts.** The [two that were built](../../experiments/backup-of-a-lone-replica) ran in the simulation.

| option | result |
|---|---|
| Take that shard's stored checkpoint, and new ones of the others | No round of eight fitted: the ledger stood at batch 53, and the checkpoint ended at 40. A restore would have counted resent clicks twice. Nor would such a snapshot be complete through a later time |
| Let a replica that serves alone list its own files | The snapshot was taken. But nobody confirms the checkpoint, so two backups restarted the shard's only replica twice, and it takes no clicks meanwhile. Worse, the log is then trimmed behind files that one disk holds and no other replica has checked. That risks confirmed clicks for the sake of a backup |
| Put the log's tail into the snapshot | Not built. It alone gives up no check, but needs a new kind of snapshot, and a restore that replays a log under another cluster's identity |

**What changed.** The error names the nodes that serve the shard. [A start that hangs](2027-01-10-hung-start-holds-every-backup-up.md) in another kind of shard no longer stops backups for good.

Older snapshots stay, `status` names their age, and the confirmed clicks are in the logs of two nodes. `LoneReplicaBackupTest.backupsGoOnOnceASecondClickReplicaServes` shows the way out.

**Expected to fail:** `LoneReplicaBackupTest.aClickReplicaThatServesAloneGivesTheClicksThatItConfirms`.
