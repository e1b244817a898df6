# A test copied the disk of a paused node that still ran

**Found by** CI on a slow machine: `LostDiskTest.aBarelyOldDiskMakesNoMajorityWithANodeThatLags` listed a paused node's files, and one was gone when it came to copy it.

**Cause.** The tests' pause returned when `kill -STOP` did. The kernel hands that signal to one thread, as a rule the first, and stops the others only when that one runs. While it waits for a core, the node goes on.

**Fix.** `Signals.pause` waits until `/proc` shows every thread as stopped. All Java tests that pause a node use it. No limit, workload or seed has changed.

**Test.** [`PauseReturnsEarly`](../../experiments/PauseReturnsEarly.java) starves the first thread of a JVM that makes and deletes files. Of 50 copies, 18 failed as in CI without the wait, and none with it.
