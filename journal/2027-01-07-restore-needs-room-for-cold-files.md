# A restore needs room for all cold files on the data disk (open)

**Found by** the independent check of the operator's tools, made by a model, as a lead.

**How it shows.** `restore` with a `cold.dir` leaves a file that is past `retention.hot` on the data disk. By the manual's sizing, the cold files outgrow that disk within months.
No disk was filled to show that. The backup stays whole, and a restore onto a larger data disk is not affected.

**Cause.** `Restore.seed` writes every file to the shard's own folder, and only a running node moves files.

**No fix was tried.** By reading, moving each day's archive as it is restored would take off 32 of the 34 bytes an attempt, but two things stand in the way:

- The manual lets root run `restore`, since systemd then gives the data folder to the node's user. Nothing would do that for `cold.dir`, and no replica could read its old files.
- A ledger's files show no age by themselves. Only an open replica tells which are old.

`docs/sizing.md` now states the need, which is no fix.

**Test.** `ColdFilesTest.aRestorePutsOldFilesOnTheColdDisk`, marked as a known issue.
