# Nodes were restored from different snapshots of one number

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** A cluster was backed up to two folders, each numbered from 1. `init` read one, and two nodes were restored from the other, with exit 0. The chosen snapshot's last 50 clicks
were dropped, and in two runs of four the day did not seal.

**Cause.** The definition named the snapshot by cluster and number, and the logs take any restored state for the same first entry.

**Fix.** The definition also holds the SHA-256 of the snapshot's file, which covers the checksums of all that it names. `restore` refuses another. A copy of the folder is taken as before.

**Costs.** A field of format 2, in a new cluster only. A folder from an earlier release's `init` has none, and is not checked.

**Test.** `BackupAndRestoreTest.aSnapshotOfTheSameNumberFromAnotherFolderIsRefused`.
