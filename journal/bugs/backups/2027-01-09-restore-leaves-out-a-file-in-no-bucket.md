# A restore leaves out a file that only its backup has

**Found by** the independent check of offloading and backups, made by a model, from reading [the fix that offloads past a lost file](../cold-storage/2027-01-09-lost-file-stops-offloading.md). That fix brought it in.
It takes a file that all replicas have lost, and that nobody has put back by the time its day is offloaded. No click is lost while the backup's folder is kept.

**The promise.** A restore copies the snapshot's files or names them in `lost_files`, and the new cluster has the same seals and archive (`docs/backup.md`).
Backups leave out only files that both buckets have (`docs/retention.md`).

**How it shows.** Three nodes lost a day's file of attempts after a backup had copied it. The day was offloaded without it. The next backup to the same folder exited with 0, and so did the restore,
with no lost files, though it left the sound copy in the folder. The new cluster could not export that day. After one retraction of a void of that day it sealed nothing, since its recount has no index and needs the file.
Its `status` names the file. Putting the backup's copy into a bucket, as the runbook of `OffloadCopiesMissing` says, mended both within 15 s.

It showed in 2 of 2 runs. It passes if the last backup is taken before the day is due, and on 0.4.0, which does not offload that day.

**The cause.** `ShardBackup.leavesOut` and `Restore` go by `Offloaded`'s period alone, and don't look at `scrub().lost()`. So the only sound copy is in no snapshot. By the code it is no longer scrubbed either,
and the manual invites the operator to give up that folder for a new prefix.

**The fix.** For backups and restores, `NamedFile.isInBuckets` excepts each file on the list of lost ones, and all that a lost manifest names, since none of those was uploaded. So a backup goes on checking its copy, or names the file.
A restore copies it or names it, and the new cluster's scrub uploads it. The list held 20, so [a 21st lost file then stopped offloading](../cold-storage/2027-01-09-many-lost-files-stop-offloading.md).

**A failed attempt.** With that exception alone, a backup into a new folder gave up after 8 rounds. A replica that lacks an offloaded file asks the buckets, and answers "not now", never "not found". The list is now proof enough.

**The tests** are `OffloadSimulationTest.aRestoreBringsBackAFileThatOnlyItsBackupHas` and `aBackupNamesAFileThatNeitherItNorABucketHas`.
The finder's script passed on real nodes, and is deleted.
