# One lost manifest stops sealing (open)

A23. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** A manifest of the last 190 days is lost on all replicas, or in a restored backup. Clicks are taken, but no day whose recount reads it is sealed.

**Cause.** Only the manifest lists its day's segments, and nothing makes it again.

**Suggested fix,** not tried. Build it from the day's archive files, and accept it if it has the checksum that the checkpoint names.

**Test.** `LostOldFilesTest.aClusterThatIsRestoredWithoutARecentManifestSealsTheNextDay`.
