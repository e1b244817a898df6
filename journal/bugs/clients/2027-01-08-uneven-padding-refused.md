# Sound rows were refused if a file was padded unevenly

**Found by** the independent check of the fixes for files, made by a model. [The comparison of rows](2027-01-08-shifted-row-under-a-padded-header.md) brought it.

**How it showed.** Some exports pad each block of 16 rows to its own width. Of 1,000 such rows with only the required columns, up to 991 were refused, with an error.

**Cause.** The wrong guess that a program pads all its rows alike. Rows were compared even where no shift could pass.

**Fix.** A row is not compared if no text column comes before the last, and the last is required or holds nothing that a split number could have left. My first try asked for three digits after the comma, and let `2,50` through. My second, as another check showed, let `a,b,` under `click_id,reason` void the click `a`. Such a row must now be padded like its header (`halfAnIdIsNoReason`).

**What stays.** With a text such as a campaign before the last column, a longer row can't be told from a shifted one, and is refused.

**Test.** The three cases of `FileReadingTest.rowsThatCannotHaveShiftedMayBePaddedUnevenly` failed without the fix. The check's script passes.
