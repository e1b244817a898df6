# A repaired file hid a change of `cold.dir`

**Found by** a review of the fixes, made by a model, as a lead.

**How it showed.** If the oldest archive file was missing, or back on the data disk after a repair, a start with another `cold.dir` left all other cold files where they were.

**Cause.** [The check for a new folder](2027-01-07-new-cold-dir-moves-nothing.md) looked at that one file, and it was no link.

**Fix.** It looks at the oldest file that is a link, among the days that have moved.

**Test.** `ColdMoverTest.aNewColdFolderIsNoticedThoughTheOldestFileIsNoLink`.
