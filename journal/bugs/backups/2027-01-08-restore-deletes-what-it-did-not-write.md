# `restore --dir` deleted folders that no restore had written

**Found by** the independent check of the operator's fixes, made by a model.

**How it showed.** A restore that was refused, as for a port in use, left `restore.unfinished` in its folder. The folders that `init` had written were then moved there. The next restore deleted them, keys and all.
`init` itself refuses a folder that exists, and a cluster that `local up` had started there was kept. But `local up` ignored the file.

**Cause.** [The fix before](2027-01-08-restore-stopped-while-writing-folders.md) wrote the file before the checks, and took it as proof of whose the folders were. The same kind was older:
a restored cluster that had never started was discarded with whatever had been put into it, even by a restore that was then refused. And the nodes were first written as those of an empty cluster, which `local up` could found.

**Fix.**

- All checks come before the first change.
- The files themselves must show that they are a restore's (`EarlierAttempt`): definitions that name a backup, their own admin token, no name that a restore doesn't write, and no label of a node on the data or the cold folder.
- The definitions name the backup from the start.
- The file stays until the last node is filled, and `local up` refuses a folder that has it.

**Wrong guess.** A first version took restored folders without their token for leftovers. Two older tests showed that the token may be kept elsewhere.

**Left.** Names inside a shard's `files` folder and the cold folder are not checked.

**Tests.** In `BackupAndRestoreTest`: `aRefusedRestoreChangesNothing`, `aRestoreDeletesNoFileThatNoRestoreWrote` (four of its six cases), `norAClusterThatWasPutWhereARestoreHadStopped` and
`aDamagedBackupIsRefusedByNameAndTheRestoreCanBeRepeated`. And `ColdFilesTest.aRestoreReplacesItsColdFolderOnlyUntilACopyOfTheNodeHasUsedThat`. These failed before.
