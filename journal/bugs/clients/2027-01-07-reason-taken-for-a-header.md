# A reason in the first column was taken for a header

Superseded in part by [CSV: named dialects, and one rule for padding](../../decisions/csv-dialects-and-padding.md).

**Found by** the independent check of the fix for joined files, made by a model. That fix had brought it.

**How it showed.** In a sound file with the columns `Reason,Click ID`, the row `Reused click ID,<uuid>` ended the file, with exit code 1. The apostrophe that the message advised didn't help.

**Cause.** A first value that ends in the click id's name may be a cut row that has run into a header. That rule asked neither for the apostrophe nor what stood in the id's column.

**Fix.** Such a line is a row if its first value starts with an apostrophe, or if the id's column holds 16 characters or more that are plainly an id.

**Test.** `FileReadingTest.aFirstValueMayEndInTheClickIdsNameBesideARealIdOrBehindAnApostrophe`.

## Other rows that ended a file

The same check found these. Each was reproduced with `void --dry-run`.

| line | now |
|---|---|
| `#clickid#` or `@CLICK_ID@` in an ignored column | A macro, like one in brackets. `#click_id` may still be a header. |
| A bare `click_id` beside a UUID in the id's column, if that is not the first | A row. No header has a UUID there, and a row that runs into one further right leaves the rows below too short. |
| A JSON cell of several lines with the key `click_id` | It ends no file. If it has a row's separators, it is a bad row like any such cell. |
| `bclick_id`, where two lists of one column were joined with no last line end | It was sent as an id. It ends the file, as the manual says. So does a real id in such a list that ends in that name. |

**Tests.** `aRowThatCanBeNoHeaderEndsNoFile`, and three more cases of `noRowBelowADoubtfulHeaderIsRead`.

## A title that was taken for the header

`Group by,Click ID`, then `Advertiser,17`, then the header voided the id `17`. The same bytes are a file of one row and a second file, so neither reading is safe.

**Fix.** A header may be a title if its first value is no field's name, or if it names only the click id, and not as `click_id`. `void` holds the rows below such a header back for the
first 50 lines. If another header follows them there, it names both lines and sends nothing. The same header again is no rival.

**Cost.** Such a short file can't be joined to one with other columns. A title that starts with a bare `click_id`, or with the names of two fields, is still taken for the header.

**Tests.** `nothingIsVoidedIfATitleMayBeTheHeader` replaces a test that asked for the first reading. `aHeaderThatLooksLikeATitleMayComeAgain` guards joined files.

The independent check of that fix, made by a model, found two gaps. A sheet whose first column is empty hid the label, and two of the three ways to end at a doubtful line still sent the rows that were held.
The label is now the first column that has a name, and all three ways ask the same question. The test's four new cases failed before.

## What stays (open)

The file below is byte for byte a joined file too, so a rule that reads it reads that one wrongly.

| file | its other reading | what happens |
|---|---|---|
| `click_id,sub_id`, then `a,click_id` | A header with the columns swapped. Even with a UUID for `a`, it may be a cut row and a header whose first column has no name, as pandas writes | The file ends there, aloud |

One simple rule was weighed and not built: a line with a real id in the id's column is a row. It voids the wrong column after that cut row, and after a header with a name like `sha256hash_of_ua`.

**Test.** `aBareMacroBesideAnIdInTheFirstColumnEndsNoFile` is expected to fail.
