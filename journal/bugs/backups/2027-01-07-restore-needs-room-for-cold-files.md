# A restore needed room for all cold files on the data disk

**Found by** the independent check of the operator's tools, made by a model, as a lead.

**How it showed.** `restore` with a `cold.dir` left a file that is past `retention.hot` on the data disk. By the manual's sizing, the cold files outgrow that disk within months.

**Cause.** `Restore.seed` wrote every file to the shard's own folder, and only a running node moved files.

**Fix.** Each old file moves on as soon as it is restored, with the code that a node uses (`ColdSeeding`). The snapshot tells the age: its stamp and last seal give the last old day, a day's manifest names
its archive, and a ledger's checkpoint has each file's last period.

The manual lets root restore, since systemd gives the data folder to the node's user. Nothing does that for `cold.dir`, so root gives what it makes there to the owner of the configuration folder.

**Cost.** An old file is written twice, as before, but now within `restore`. The cold disk must be mounted by then.

**Left.** Archive files that a checkpoint lists itself, and not through a day's manifest, stay on the data disk until the node serves.

**Tests.** `ColdFilesTest.aRestorePutsOldFilesOnTheColdDisk`, which also exports the old day from the restored node, and `whatRootRestoresToTheColdDiskBelongsToTheNodesUser`.
