# One lost file of a sealed day stopped all offloading for good

**Found by** the independent check of clients' histories, made by a model, from reading where restores and offloading meet. It takes one bad file in a
restored backup, or a file that all replicas have lost. No click is lost, and `status` names the file.

**The promise.** A cluster that was restored without a file of sealed periods "refuses what would read it" (`docs/backup.md`), and a day is offloaded once it is past `retention.hot` and 64 later days
are sealed (`docs/retention.md`). The runbook of `OffloadFailing` has no step that cures this.

**How it showed.** A backup lost the archive file of the first of three days, and `restore` named it and exited with 0. The new cluster had two sound buckets, and lived
for 70 days. No day was offloaded: "no replica of click-0 gives a sound copy of attempts-click-0-0000000000-…". By the code that lasts until the file is back, for every shard and
for the ledger's runs too, so disks that were sized for 64 days fill up.

**The cause.** `Offloader.offloadDay` takes the oldest day that is due, and threw for a file that nobody gives. `Offloaded` has one period
for all click shards, so nothing could pass that day. `Offloader.fill` says that "a file that is lost for good must not stop all offloading", but only it allowed for one.
It is the same mistake as K127, where such a file prevents growth.

**The fix.** If neither bucket has the file, and every voter's checkpoint needs it, and every voter says that it has no sound copy, it joins the scrub's lost files in the same `Offloaded.Change`, and offloading goes on.
That holds for a manifest and a ledger's run too. `status` keeps naming it. A copy that is put back on a replica or into a bucket is taken up, as is one that a related shard has. No replica deletes a copy that the buckets lack.
A voter that is down, or whose cold disk is away, still makes offloading wait.

**A wrong guess.** The first tests took a link's target away. That is a cold disk that is away, so offloading rightly waited. A test with a killed voter failed for another reason: the simulation's outside caller counts only serving nodes as voters.

**The tests** are `OffloadSimulationTest.aFileThatAllReplicasHaveLostKeepsNoOtherFromBeingOffloaded` and `aFileIsNotGivenUpWhileItMayBeOnAColdDiskThatIsAway`. The finder's script passed on a real node, and is deleted.
