# `void` took some titles for rows, and some rows for titles

Superseded by [CSV: named dialects, and one rule for padding](../../decisions/csv-dialects-and-padding.md).

**Found by** a review of the fixes, made by a model.

**How it showed.** A title such as `Sheet1` or `Period,2027-01-05,2027-01-06` above the header was a bad row, and `void` exited with 1. An id with no digit above the header was dropped in silence.

**Cause.** The check for [rows above the header](2027-01-07-rows-above-the-header.md) judged a line alone, and by whether it has a digit.

**Fix.** Nearly any title is a valid id, so no rule is always right, and every line above the header that could be a row, or has a digit, is now named on standard error. It is a bad row if its id is one token that is neither words nor a date, if two of its
values are data, or if its id has the shape or first word of one in the next 1,000 rows. So is a single token when no row follows the header. Any other line is called a title, which fails nothing.

**Cost.** A file with a title prints one line more. An id that reads like words, and like no row below it, is named but fails nothing.

**Tests.** In `FileReadingTest`: `aTitleThatIsUnlikeTheRowsBelowIsNamedAndFailsNothing`, `anIdAboveTheHeaderIsBadThoughItHasNoDigitOrReadsLikeWords` and the seeded `noLineThatCouldBeARowIsPassedOverInSilence`.
The first replaces a test that asked for no word about `Sheet1`.
