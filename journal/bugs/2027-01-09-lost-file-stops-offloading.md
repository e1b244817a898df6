# One lost file of a sealed day stops all offloading for good (open)

**Found by** the independent check of clients' histories, made by a model, from reading where restores and offloading meet. It takes one bad file in a
restored backup, or a file that all replicas have lost. No click is lost, and `status` names the file.

**The promise.** A cluster that was restored without a file of sealed periods "refuses what would read it" (`docs/backup.md`), and a day is offloaded once it is past `retention.hot` and 64 later days
are sealed (`docs/retention.md`). The runbook of `OffloadFailing` has no step that cures this.

**How it showed.** A backup lost the archive file of the first of three days, and `restore` named it and exited with 0. The new cluster had two sound buckets, and lived
for 70 days. No day was offloaded: "no replica of click-0 gives a sound copy of attempts-click-0-0000000000-…". By the code that lasts until the file is back, for every shard and
for the ledger's runs too, so disks that were sized for 64 days fill up.

**The cause.** `Offloader.offloadDay` takes the oldest day that is due, and `ReplicaFiles.secure` throws for a file that nobody gives. `Offloaded` has one period
for all click shards, so nothing can pass that day. `Offloader.fill` says that "a file that is lost for good must not stop all offloading", but only it allows for one.
It is the same mistake as K127, where such a file prevents growth.

**A suggested fix.** Once every voter has said that it lacks the file, as in `ShardBackup.isLostOnAllReplicas`, and so have the shards that share it by a hand-over, add it to the scrub's lost files in the same
`Offloaded.Change`, and go on. `BucketScrub` already tries those again from the replicas, so a copy that is put back is uploaded. Take care that
`Eviction` keeps such a copy until then, as `OffloadTier.mayDelete` does today.

**The test** is `known-issues/promises/lost_file_stops_offloading.py`. Its control, with a whole backup, offloads all three days.

**Expected to fail:** `OffloadSimulationTest.aFileThatAllReplicasHaveLostKeepsNoOtherFromBeingOffloaded`.
