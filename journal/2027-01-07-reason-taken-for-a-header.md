# A reason in the first column was taken for a header

**Found by** the independent check of the fix for joined files, made by a model. That fix had brought it.

**How it showed.** In a sound file with the columns `Reason,Click ID`, the row `Reused click ID,<uuid>` ended the file, with exit code 1. The apostrophe that the message advised didn't help.

**Cause.** A first value that ends in the click id's name may be a cut row that has run into a header. That rule asked neither for the apostrophe nor what stood in the id's column.

**Fix.** Such a line is a row if its first value starts with an apostrophe, or if the id's column holds 16 characters or more that are plainly an id.

**Left.** Some other sound rows still end a file, aloud: an ignored column with just `click_id` or `#clickid#` in a row with no number, and a JSON cell of several lines with that key. Two lists of one column
that are joined with no last line end give one id that names no click.

**Test.** `FileReadingTest.aFirstValueMayEndInTheClickIdsNameBesideARealIdOrBehindAnApostrophe`.
