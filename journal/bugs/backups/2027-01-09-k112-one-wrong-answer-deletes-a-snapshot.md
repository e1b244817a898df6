# One wrong answer of a bucket deleted a sound snapshot

K112. The independent check of buckets found it, on 0.4.0.

**How it showed.** A proxy flipped one bit of one answer while a backup pruned. The backup deleted that snapshot as damaged, and exited with 0. After such an
answer, or one false 404, a restore left a sound file out as lost.

**Cause.** `BackupFolder`, `BackedUpFiles` and `SmallBlob` each believed one reading. The simulated bucket flipped bits of large files only, so no seed could find it.

**Fix.** All three read through `Rereading`, which takes an object for damaged only after three readings. A snapshot is deleted only if it was found damaged
both before and after a backup, and the new snapshot was read soundly in between. Otherwise that backup prunes nothing. The hash by which `init --from-backup`
pins its snapshot had the same mistake, and is now taken of checked bytes.

**Not chosen.** Keeping a damaged snapshot aside saves nothing unless its files stay too, and nobody can read which those are.

**Limit.** A store that gives three wrong answers in a row still has a restore go on without a sealed day's file. The restore names it, and the backup keeps it.

**Tests.** `BucketAnswersTest.aSnapshotThatIsMisreadAllThroughOnePruningStays` and `BackedUpFilesTest.aRestoreAsksAgainForWhatSeemsDamagedOrMissing`. `BucketAnswersTest.aRestoreReadsAgainTheSnapshotAndEachFileThatItChecks` covers the snapshot itself and `Restore.check`. `SimulatedBucket` now flips bits of small objects too.
