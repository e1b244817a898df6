# `status` doesn't name the lost files that keep a shard from starting (open)

**Found by** the independent check of the disks and the operator's tools, while it followed the runbook for `FileDamaged`.

**Promises.** If no replica has a sound copy of a file, `status` names it. Each alert fires on its condition, and its runbook cures it.

**It takes** a recent segment's locator and its archive file, both damaged on every replica. That is two faults for a lone replica or survivor, and more otherwise.

**How it showed.** The click shard stayed down. `status` said only that all three nodes were catching up, and `clickledger_damaged_files` was 0 on each, so `FileDamaged` can't fire.
The replicas start again every 3 s, and the runbook for `ReplicaFailing` calls that a bug to report. Once the archive file was put back from the backup on one node, the shard served within seconds.
With only the locator damaged, it was rebuilt.

**Cause.** `RaftHost.hostReport` takes damaged files only from keepers that are running. A replica that can't open its id index stops at once, so the files that matter most are left out.
`IndexRestorer.replay` also drops the error that names the archive file, so the replica's failure names only the locator.

**Suggested fix,** not tried. Report each keeper's lost files from its last `Preparation`, running or not. Let a rebuild that fails add the file that it needed.

**Test.** `known-issues/operator/status_hides_files_that_stop_a_shard.py`, in the resources of the system tests.

**Expected to fail:** `RestoreIssuesTest.theStatusNamesTheLostFilesThatKeepAShardFromStarting`.
