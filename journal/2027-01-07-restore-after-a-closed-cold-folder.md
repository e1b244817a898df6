# A corrected restore keeps failing on the first cold folder (open)

**Found by** the independent check of the fixes to operations, made by a model.

**How it shows.** A `restore --dir` fails on a `cold.dir` that its user can't enter. Every later one into that folder fails on the old path. It came with restoring straight to the cold disk.

**Cause.** `discardEarlierAttempt` stops at an error while it deletes the old cold folder.

**Fix.** None was tried.

**Test.** None yet.
