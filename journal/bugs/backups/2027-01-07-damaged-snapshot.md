# One damaged `.snapshot` failed every later backup (K46)

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** After a flipped bit in the oldest snapshot, each backup exited with 1 and pruned nothing. With the newest damaged, none was taken.

**Cause.** Pruning and the start of a backup read snapshots, and let the damage through.

**Fix.** A backup builds on the newest sound snapshot. Once its own is stored, it names and deletes the damaged ones, which nothing can restore. They don't count toward `--keep`,
so a sound older one stays in their place. Their lists of files are lost with them, so each shard's folder is listed that once, and what no kept snapshot needs goes. Only a
failed checksum counts as damage, and [a failed read doesn't](2027-01-07-read-error-deletes-snapshots.md): a snapshot of a later release still fails the backup.

**Costs.** If no snapshot is sound, the backup can't tell that the folder is another cluster's.

**Test.** `BackupAndRestoreTest.aDamagedSnapshotStopsNoBackupAndGoesWithItsFiles`.
