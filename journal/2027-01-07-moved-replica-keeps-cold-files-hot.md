# A replica that moved kept its cold archive on the data disk (K35)

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** During `nodes drain`, no copied file went on to `cold.dir` until the new replica served. An old cluster's archive would not fit.

**Cause.** `Retention` went by the host's reports, which leave out a replica in transit so that its node stays ready.

**Fix.** It goes by the shards that have a folder of files on the data disk.

**Left as it is.** A ledger's old files, about a seventeenth of the cold bytes, still move only once the replica serves, as the manual says. Their age is in the checkpoint, which is
stored last.

**Cost.** None.

**Test.** `ColdMoverTest.aReplicaThatIsStillBeingCopiedShedsItsOldFiles`.
