# One wrong listing of a bucket deleted a sound snapshot

**Found by** the independent check of the upgrade and the runbooks. The fix for K113 brought it: 0.4.0 keeps the snapshot under the same fault.

**Promise.** `--keep` snapshots stay, and one wrong answer of a bucket costs none, which is the fix for K112.

**It takes** one listing that lacks a snapshot, or garbles its name, as a backup prunes.

**How it showed.** A proxy flipped one bit of one listing, so that `000001.snapshot` read `000001.snapshou`. That backup and the next exited with 0. With `--keep 10`, two of three snapshots were left.
With no flip, all three were.

**Cause.** `BackupFolder.prune` writes the object `kept` from one listing. `KeptNumbers.wasFreed` takes each lower number that is absent from it for one that was pruned, so the next pruning drops that snapshot unread.
By the code, a day's last snapshot and the last before a leap go the same way.

**Fix.** A pruning lists the snapshots twice, and goes by all that either listing names. The check's script passes against MinIO.

**Not chosen.** To ask for each number that is about to leave `kept`. That misses a snapshot which is newer than `kept`, whose files the same pruning could delete.

**Test.** `BucketAnswersTest.aSnapshotThatOneListingMissesStays`.
