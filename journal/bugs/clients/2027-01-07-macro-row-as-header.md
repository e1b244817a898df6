# A row whose id was an unfilled macro became the header

**Found by** the independent check of the clients, made by a model. After a row with the id `[click_id]`, `void` read no other column: retractions were sent as voids, and
other advertisers' clicks were voided, with exit 0. `import` stopped at that row.

**Cause.** Joined files have a header again, and any value that was "clickid" without its punctuation made one, unless `Artifacts` knew that very spelling.

**Fix.** A later header must spell the name plainly, or as before, or move a field to another column. It has nothing that looks like data in a column that is read. If it
names no second field, it must also have no gap there. Any other such row is a bad one, since every spelling of `click_id` is now a placeholder.

Refusing all bracketed names was my first version. But a real header with other columns would then be a bad row, and its rows be read under the old one.

**Two leads of the same check.** `%7Bclick_id%7D` passed as an id. And under a header that ends in commas, an unquoted `250,000` was read as 250, since its second half had
a column. Both are refused now.

**A line with two readings.** Nothing tells `click_id,bot traffic` under `click_id,reason` from a header, and I first left it one, so later rows lost their reasons and verdict ids. Calling it a bad row would
misread them if it is a header. The file now ends there with an error that names the line. Sending it again is safe.

**Tests.** `FileReadingTest.aRowWhoseIdIsAMacroIsNoHeader`, `aLineThatMayBeAHeaderOrARowIsNeverGuessed` and `aSplitNumberDoesNotHideUnderAHeadersEmptyColumns`.
