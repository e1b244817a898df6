# `restore --dir` could not be repeated (K47)

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** A restore met a damaged file. After `backup --recheck` had mended it, the same command said that the folder holds a cluster already.

**Cause.** It writes the cluster's folders first, and then neither removed them nor took them up again.

**Fix.** It first discards a restored cluster of which no node has ever started. Cleaning up on failure would miss a kill. Going on in the old folders would be wrong too: the
recheck has added a snapshot, and the options may differ. A cluster that has started, or was not restored, is refused as before.

**Costs.** A repeat copies everything again.

**Test.** `BackupAndRestoreTest.aDamagedBackupIsRefusedByNameAndTheRestoreCanBeRepeated`.
