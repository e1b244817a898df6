# `void` takes some titles for rows

**Found by** a review of the fixes, made by a model.

**How it shows.** A title such as `Sheet1`, `suspects_2027-01-07` or `Period,2027-01-05,2027-01-06` above the header is a bad row, and `void` exits with 1. The other rows are sent, and the message says to delete the title.

**Cause.** The check for [rows above the header](2027-01-07-rows-above-the-header.md) judges a line alone, and these could be rows.

**Open.** No fix was tried. One would compare the line with the rows below it, and must not drop in silence a row whose id differs in form from theirs.

**Test.** `FileReadingTest.aTitleThatIsUnlikeTheRowsBelowIsIgnored`, a known issue.
