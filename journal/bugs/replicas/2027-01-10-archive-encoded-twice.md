# A lagging archive was encoded twice

**Found by** [the profile of 0.4.1](../../measurements/click-path-of-0.4.1.md#overload-encodes-files-again).

**How it showed.** In three saturated runs, writing Parquet took 1,407, 296 and 2,894 ns an attempt, not 165. Offered 4 and 3 million a second, two of them confirmed 1.44 and 1.00.

**Cause.** When the archive lags, `Segments.roll` writes the oldest segment on the loop and drops its rows. The leader then asked for that segment's files, and `LocalCopies.write`
made them again, from Parquet and a row at a time. So the archive lagged further. If the background was already writing the segment, the loop wrote it beside that thread.

**Fix.** The loop and the background share one `Encoding` of a segment, which whichever comes first carries out.

**What lost.** Offering the same files on every later try too, after reading their checksums. It needs more code, and it took away the fresh write into which `RivalFileTest` plants its fault.
A writer is asked again only after a failure, or after timeouts of 24 s in all.

**Test.** `ArchiveProtocolTest.aLeaderThatWritesSegmentsToFreeMemoryDoesNotWriteThemAgain` holds the background back while twelve segments roll. Without the fix, the leader wrote 21.
