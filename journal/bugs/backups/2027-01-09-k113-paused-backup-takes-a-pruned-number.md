# A paused backup took a pruned number, and displaced a day's snapshot

K113. The independent check of buckets found it, on 0.4.0.

**How it showed.** The leader was paused just as it committed a day's last snapshot. The next leader used that number, and later pruned it. When the first woke, its
conditional write succeeded. Its snapshot, whose files were gone, was now the day's last, so the sound one before it was deleted.

**Cause.** `BackupFolder.add` relies on a number being taken for good, but pruning frees numbers.

**Fix.** Before it deletes anything, a bucket's pruning writes the numbers that it keeps to the object `kept`. A snapshot below the newest of those that is not among them
came late. Its backup fails as overtaken, and any pruning drops it without counting it. 0.4.0 ignores the object, so there is a way back.

| option | why it lost |
|---|---|
| An empty object under each pruned number | 350,000 a year at the default interval, and every backup lists them |
| The late backup looks again, and deletes its own snapshot | A pruning between those two steps still deletes the sound one |
| Each snapshot names those that were there when it began | The pruning that frees a number comes after that list is written, so the list still names it |
| Check every kept snapshot's files at each pruning | Hundreds of billed calls every 90 s |

None of them was built.

**Limit.** The late snapshot can be listed until the next pruning. It is never the newest, so only `--snapshot` can choose it, and that restore fails.

**Tests.** `BucketAnswersTest.aBackupThatWakesAfterItsNumberWasPrunedFailsAndItsSnapshotGoes` forces the pause, which `BucketBackupTest` meets only by chance.
`numbersThatAnOperatorHasFreedAreUsedAgain` holds that the note harms no snapshot after a deletion by hand.
