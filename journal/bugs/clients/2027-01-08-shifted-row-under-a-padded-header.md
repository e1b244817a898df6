# A shifted row passed under a header that ends in a separator

Superseded by [CSV: named dialects, and one rule for padding](../../decisions/csv-dialects-and-padding.md).

**Found by** the independent check of the clients' fixes, made by a model.

**How it showed.** Under `…,campaign,cost_micros,source,`, the row `…,Sale, 2027,250000,` was billed 2,027 micros, and `import` exited with 0. So was
`…,Sale, 2027,250000,pub`, which is how a spreadsheet saves a file that had a shifted row. [The earlier fix](2027-01-08-shifted-row.md) had even advised such a header.

**Cause.** A row was measured only against the header's width, and columns with no name left room for the shift.

**Fix.** A value past the header's last name is refused. So is a row that is longer than another whole row below the same header (`Padding`). Each of
joined files has its own measure. The shorter row may come later, so padded rows are held back, in order, until it comes, the file ends or 10,000 are held.

**Options that lost.** To refuse all padded rows fails what spreadsheets save. To take the first row for the measure bills it if it is the shifted one. Standard input can't be read twice.

**Cost.** A note in a column with no name makes its row bad. So do padded rows to which someone has added one without padding. Padded rows from a slow pipe wait at first.

**What stays.** If all rows are shifted alike, end in an empty value, and fit a padded header, the file is byte for byte a sound one. If only the first 10,000 or more are, they
are sent, and the next shorter row fails the command and names them.

**Tests.** In `FileReadingTest`, nine of the ten cases of `aShiftedRowDoesNotPassForAPaddedOne` failed without the fix, and so did `longerRowsAreNamedEvenIfTheShorterOneComesTooLateToHoldThemBack`.
`eachOfJoinedFilesHasItsOwnPaddingAndRowsKeepTheirOrder` guards sound files.
