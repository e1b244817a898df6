# A later header was taken for data

**Found by** the independent check of the fixes, made by a model.

**How it showed.** A joined file's second header swapped `advertiser_id` and `ad_id`, and had a column `3rd_party_source`. It was reported as a bad row, and the rows
below it were billed to the wrong advertiser.

**Cause.** The fix for macros that became headers took any value that starts with a digit for data.

**Fix.** A row that names three fields or more, and moves one, is a header whatever else it holds.

**Left,** from the same check, and not tried: a macro row spelt just as the header, a cold day that moves into a bare mount point after a rolling restart
(`ColdMover.requireColdDisk` knows an absent disk only by dead links, which repairs replace), and `nodes resume`, which doesn't raise the replicas. The README lists them.

**Test.** `FileReadingTest.aLaterHeaderMayHaveANameThatStartsWithADigit`.
