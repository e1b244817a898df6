# The census went on listing files that the scrubber had fetched

**Found by** `AbsentFilesTest.aNodeIsHealthyOnceItsFilesAreFetchedThoughItScrubsSlowly`, once its seed took a new course.

**How it showed.** A node had all its files again, and `status` still called three of them damaged for 10 s.

**Cause.** The census had missed those while the disk had no room, and looked again only at its next retry. It is the counterpart of [a file that the census had fetched](2027-01-07-fetched-but-still-listed.md).

**Fix.** It hears of each file that is fetched, and looks at that day again within a second. The test is unchanged, and failed without this.
