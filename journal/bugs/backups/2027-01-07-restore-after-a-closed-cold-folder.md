# A corrected restore kept failing on the first cold folder

**Found by** the independent check of the fixes to operations, made by a model.

**How it showed.** A `restore --dir` failed on a `cold.dir` that its user can't enter. Every later one into that folder failed on the old path. It came with restoring straight to the cold disk.

**Cause.** `discardEarlierAttempt` stopped at an error while it deleted the old cold folder.

**Fix.** It names the folder and the error, and goes on. The new attempt is another cluster, and needs nothing from there.

**Not changed.** After a second `init --from-backup` and `restore --config`, the first cluster's folder stays in `cold.dir`. That was reproduced, and all links then led into one of the two. It only takes room, and the manual now says so.
Deleting it lost: `cold.dir` may be shared, and this disk can't tell whether that node was restored again elsewhere, and now serves from those files.

**Test.** `ColdFilesTest.aRestoreThatFailedOnItsColdFolderCanBeCorrected` failed before. It has a file in the folder's place, since root may enter any folder. The same steps were run with the real command, before and after.
