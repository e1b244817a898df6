# A test started a recount service beside one that had yet to end

**Found by** CI on a crowded machine: `RecountServiceTest.borrowsTheIndexOfADayThatHasLostAFileButNotForASecondOpinion` failed with a `NoSuchFileException` in `Scratch.deleteLeftovers`.

**Cause.** A recount answers before it indexes for the next period. The test then closed the service, which interrupts that work and doesn't wait, and started another in the same folder.
The interrupted thread deleted its working folder while the new service was deleting the same one as a leftover. [An earlier fix](2027-01-09-test-deleted-a-running-recounts-folder.md) waited only at the end of each test.

The test was wrong. A node's process has one service and ends after closing it, and a disk that hangs must not hold a stop up.

**Fix.** The class has one way to end a service, which waits for its threads. Both of its restarts use it. No assertion has changed.

**Test.** The race was forced in a patched build: indexing ahead paused for 3 s, and between listing and deleting the interrupted thread paused for 0.5 s and the new service for 2 s.
The old test then failed as in CI, and the new one passed, in one run each.

**Elsewhere.** The system tests that run nodes inside their own JVM restarted them in the same way, though none had been seen to fail. `EmbeddedNode` now waits up to 30 s for each of a stopped node's recount threads.
With a patched recount that made and deleted working folders for 8 s after the stop, `GrownClusterTest` failed before and passed after, in one run each.
