# A shifted row passed once a spreadsheet had padded all rows to its width

Superseded by [CSV: named dialects, and one rule for padding](../../decisions/csv-dialects-and-padding.md).

**Found by** the independent check of the fixes for files, made by a model.

**How it showed.** Two of ten rows had the unquoted campaign `Sale, 2027`, and all lines were padded to their width. The one with a source was refused. The one with none was billed 2,027 micros for 250,000, and a mended file changed nothing.

**Cause.** That row had its neighbours' width, and ended in an empty value.

**Fix.** Once a row has a value past the last name, the rows of at least its width that are still held or come later are refused too, if they fill the last column and could have shifted. The file has to be mended and sent again anyway.

**Wrong guess.** I first took any long row for such a sign, and another check showed one refusing 1,000 sound rows (`aLongRowThatThePaddingCannotHideSparesTheOthers`).

**What stays.** A shifted row that ends in two empty values still passes. And if no row betrays it, the file is byte for byte a sound one with the campaign `Sale`, the cost 2027 and the source `250000`. To refuse all padded rows with a text would refuse what spreadsheets save.

**Tests.** `FileReadingTest.aRowThatSpillsIntoThePaddingPutsItsLookAlikesInDoubt` failed without the fix, and the check's script passes. `aShiftedRowIsRefusedThoughNoOtherBetraysIt` is the known issue.
