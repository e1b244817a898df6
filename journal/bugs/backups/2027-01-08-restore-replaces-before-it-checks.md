# `restore --dir` replaced an earlier restore before it had checked the backup's files

**Found by** the independent check of the fixes for restores, made by a model.

**How it showed.** A sound restore that had never started was gone after a second one had failed on a damaged backup. Also, after `node` had run on a half-restored folder, `local up` and `restore` each pointed to the other.

**Cause.** Files were checked only as they were copied, into the place of the earlier attempt. A repeated `restore --config` had the same mistake: it first deleted the earlier one's checkpoints. `node` doesn't know of the local cluster's mark.

**Fix.** A restore that would replace another first reads every file that it needs (`Restore.check`). That writes nothing, so a stop during it leaves the earlier restore whole, and the steps after it are as they were.
A folder that must be refused still is, before that reading. The message of `local up` names the way out.

**What lost.** To restore beside the earlier attempt and then swap. It takes room for two copies, and a crash between the renames would leave a state that `EarlierAttempt` doesn't know.
The first answer, a warning in the manual, was no fix.

**Cost.** A repeated restore reads the backup twice. A first one reads it once.

**Left.** If the backup is damaged or pruned between the two readings, or the copying fails, the earlier restore is gone all the same.

**Test.** `BackupAndRestoreTest.aDamagedBackupLeavesAnEarlierRestoreWhole` failed before, with `--dir` and with `--config`.
