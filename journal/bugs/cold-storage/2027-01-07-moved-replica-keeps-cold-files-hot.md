# A replica that moved kept its cold archive on the data disk (K35)

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** During `nodes drain`, no copied file went on to `cold.dir` until the new replica served. An old cluster's archive would not fit.

**Cause.** `Retention` went by the host's reports, which leave out a replica in transit so that its node stays ready.

**Fix.** It goes by the shards that have a folder of files on the data disk.

A ledger's files show no age by themselves, and its checkpoint is stored last. So while it doesn't serve, the mover asks the shard's leader which files are old, and moves those that have arrived with the same checksum.

**Cost.** None.

**Test.** `ColdMoverTest.aReplicaThatIsStillBeingCopiedShedsItsOldFiles` and `aLedgerThatIsStillBeingCopied…`. It was [shown on real nodes again](../../measurements/check-of-the-changed-tests.md#a-moved-replicas-cold-files-k35) for 0.4.1.
