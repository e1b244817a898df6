# A test's sick node held up its sound one

**Found by** a review of the tests, made by a model. In one of 42 runs, `HungFilesTest.aLeaderWhoseReadOfAFileHangsGivesWayWhileANodeIsDown` got no answer from the node that had taken the lead.

**Cause.** The test was wrong. Its nodes run in one process, so they share `DiskFileStore`'s cache of open files. The sick node's open hangs while it holds one of that cache's locks,
and by chance the sound node's file falls under the same lock. Real nodes share no cache.

**Fix.** The sound node opens its file before the other's hangs. Reading an open file takes no lock.

**Checked.** With all files put under one lock, the old test fails with the same words, and the new one passes. With `HungWork` made blind, the bug that it is there for, the new one fails.

**A wrong guess.** That the scrub replaces the pipe before it is read. The log shows that the lead was passed on in time.
