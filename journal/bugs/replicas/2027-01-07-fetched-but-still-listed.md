# The status named files that had been fetched

**Found by** `WrongStateTest`, in a few of 3,600 runs that never recovered. The wrong value had no part in it.

**How it showed.** A node started with a new cold disk and no room. Once it had room it fetched every file, but `status` went on naming them for minutes.

**Cause.** The census fetched the files, and the scrubber kept its own list of them until it had read each again, at `scrub.rate`.

**Fix.** A copy is verified, so it takes the file off the scrubber's list, whoever asked for it.

**Test.** `AbsentFilesTest.aNodeIsHealthyOnceItsFilesAreFetchedThoughItScrubsSlowly`.
