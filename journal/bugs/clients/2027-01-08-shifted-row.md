# A row with one value too many was read shifted

Superseded by [CSV: named dialects, and one rule for padding](../../decisions/csv-dialects-and-padding.md).

**Found by** the independent check of the clients, made by a model.

**How it showed.** A text held the file's separator with no quotes, as `psql -A` writes it, and the row's last value was empty. With the campaign `Brand | US` before the id, 100 clicks all got the id `US`, and 99 were never billed.
`Spring sale, 2027` before the cost billed 2,027 micros. Half of a private reason became the public one. Each command exited with 0.

**Cause.** An empty value past the header's end passed for padding if the last column was "checked". The code asked only whether that column is read, and `source` or `public_reason` take any text.

**Fix.** It is padding only if the last column must have a value, or if no column before it can hold text, a leading id aside. Any other such row is bad.

**Options that lost.** To refuse all padding fails every row of an export that ends its lines with a separator. To compare the rows with each other is not enough: all 100 were shifted alike.

**Cost.** Such an export is now refused, row by row, if a text comes before an optional last column. Taking the last separator off its rows mends it, if they are sound. The first advice, to add one to the header, [let shifted rows through](2027-01-08-shifted-row-under-a-padded-header.md).

**What stays.** A row that is shifted and also lacks its required last value is byte for byte a padded one. So is `a,b,` under `click_id,reason`, if the id was `a,b`. Both are now refused if another row is shorter.

**Tests.** All five cases of `FileReadingTest.aSeparatorInATextDoesNotHideBehindAnEmptyLastValue` failed without the fix. `aSeparatorMayEndARowThatCannotHaveShifted` guards the padding.
