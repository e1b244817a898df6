# A later header was taken for data

**Found by** the independent check of the fixes, made by a model.

**How it showed.** A joined file's second header swapped `advertiser_id` and `ad_id`, and had a column `3rd_party_source`. It was reported as a bad row, and the rows
below it were billed to the wrong advertiser.

**Cause.** The fix for macros that became headers took any value that starts with a digit for data.

**Fix.** A row that names three fields or more, and moves one, is a header whatever else it holds.

**Test.** `FileReadingTest.aLaterHeaderMayHaveANameThatStartsWithADigit`.
