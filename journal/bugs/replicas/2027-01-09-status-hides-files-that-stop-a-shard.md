# `status` didn't name the lost files that kept a shard from starting

**Found by** the independent check of the disks and the operator's tools, while it followed the runbook for `FileDamaged`.

**Promises.** If no replica has a sound copy of a file, `status` names it. Each alert fires on its condition, and its runbook cures it.

**It takes** a recent segment's locator and its archive file, both damaged on every replica. That is two faults for a lone replica or survivor, and more otherwise.

**How it showed.** The click shard stayed down. `status` said only that all three nodes were catching up, and `clickledger_damaged_files` was 0 on each, so `FileDamaged` can't fire.
The replicas start again every 3 s, and the runbook for `ReplicaFailing` calls that a bug to report. Once the archive file was put back from the backup on one node, the shard served within seconds.
With only the locator damaged, it was rebuilt.

**Cause.** `RaftHost.hostReport` took damaged files only from keepers that were running. A replica that can't open its id index stops at once, so the files that mattered most were left out.

**Fix.** It takes them from every keeper. A stopped replica's are those that its last start or run could not get.

**A wrong guess.** We thought that `IndexRestorer` must also pass on the name of the archive file. It needn't: a second start after damage reads all recent files through, and so finds it.

**Test.** `AbsentFilesTest.everyNodeKeepsNamingTheLostFileThatKeepsItsReplicaFromStarting`, which fails without the fix. The finder's script passed on real nodes, and so did the system test that was
expected to fail. Both are deleted, since that test's limit of 20 s suited only a failure.
