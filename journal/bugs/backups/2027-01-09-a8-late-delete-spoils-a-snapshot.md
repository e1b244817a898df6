# A late delete could leave a bucket's snapshot without a file

A8. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** Only in a test, with a forced schedule. One snapshot lists a run, the next doesn't, and the third does again, as when they come from replicas that merge at different times.
The second backup's delete arrives after the third has found or copied the file.

**Cause.** Pruning assumed that a file which a later checkpoint lacks never returns.

**Fix.** In a bucket, the name of each file that may be pruned ends with the number of the snapshot that brought it. A snapshot stores those numbers, and the next inherits them for the files that it still lists.
So a file that returns gets a name that no earlier pruning knows. Archive files are never deleted, and keep their names. This is new in format 4, and begins once the upgrade is finished. A folder has a lock, and needs none of it.

| option | verdict |
|---|---|
| Look for the files after the commit | The delete may come later still |
| Refuse a checkpoint that lists a pruned file | All replicas may come to need that file for good, and no backup would end |
| Keep whatever any replica lists | One that trails has yet to make the file |
| **Never use a name twice** | Chosen |

**What the fix broke at first.** An overtaken backup notes its files again, and one failure of the bucket ended that. Its locators used to have the names that later snapshots need, which hid most of the leak.
Seed 22 of `BucketBackupTest` showed it. The noting is now tried three times.

**Cost.** 0.4.0 can't read such a snapshot. Whoever takes a file out of a bucket by hand must drop the number from its name.

**Test.** `KeptSnapshotsTest.aDeleteThatArrivesAfterItsFileHasReturnedHarmsNoSnapshot`. With the numbers turned off, its snapshot lacks the run.
