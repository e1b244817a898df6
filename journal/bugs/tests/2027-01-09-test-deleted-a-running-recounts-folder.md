# A test deleted the folder of a recount that had yet to end

**Found by** CI, once in five runs: `RecountServiceTest.givesNoResultIfTheManifestHasLostItsStart` passed, but its temporary folder could not be deleted.

**Cause,** by reading. `RecountService.close` interrupts its threads and doesn't wait, so that a node stops quickly. One of them made a working folder while JUnit was deleting its parent.
A node deletes such folders at its next start, so only the test was wrong.

**Fix.** Each test of that class waits until its service's threads have ended. The race was not forced.
