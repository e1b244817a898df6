# Small wrong answers of the commands

K145. **Found by** the independent checks of billing and of clients and connectors, made by a model, on 0.4.0. None changed a bill.

| how it showed | cause | fix | test |
|---|---|---|---|
| `rules list` showed a revert as a rule on all clicks | `RuleWatch.describe` lacked `backfill` | It names it | `RuleCommandsTest` |
| The preview of a revert called clicks sealed that no invoice had billed | `PreviewSums.add` went by the service day | From format 4, click shards sum by the period that bills a click | `OddRowsTest` |
| `void` said that a void waits only 24 h | The text was older than backfills | It names them | `OddRowsTest` |
| `import` sent nothing of a log that began with the end of a cut line | `FileOptions.rows` judged the format by that line | A line that only closes an object, before one that opens one, is one bad row | `FileReadingTest` |
| `void --preview` priced rows that sending rejects | It checked no texts | It shares `VerdictTexts` with the API | `OddRowsTest` |
| The preview of credits called the repeats of a conflicting row duplicates | `CreditUpload.settle` looked again only at accepted rows | It compares every row with the first that would take its id | `OddRowsTest` |
| `feed` wouldn't start if its file was renamed after a crash between two pages | `FeedFile.resume` looked for it only if a page was under way | It goes on if a file in the folder has the mark's length and checksum | `FeedFileTest` |
| The product's own `credits.csv` and list of left voids were refused where a value had a backslash | `Dialect.OWN_HEADERS` lacked both | It has them | `FileReadingTest` |

## The ninth has a safe fix only for a time in the future

`void --retract` left a row's earlier void that had a wrong time and found no click. It listed that void and exited with 1, though the manual said that it withdraws those from before a correction.

For a time in the past, the command can't tell that from a right void. Say a file names an id at one time, for a click that has yet to be backfilled, and later names the same id at another time, for another click. It is then cut down
to the second row and retracted. The cluster has the same verdicts, and the command the same file, as after a correction. Withdrawing the first void would bill a fraudulent click with exit code 0.
Leaving it costs a second command, with `--all` or the printed list. So that behaviour stays, and the manual now says what it is. `OddRowsTest` runs that case.

`VoidFilesTest.norIfItWasTwoDaysBack` runs the correction, and is expected to fail. On the very same input it would demand the opposite of that test, so its two rows share a `reason`, which a fix could go by.
A time that no backfill can reach needs no fix, since that void is `expired` at once. `nothingIsLeftIfThatTimeWasAMonthBack` shows that.

The check's script `small_file_faults.py` still reports this: its wrong time is a day old and two days from the click's, so a backfill could bring a click of its own.

The argument does not cover a time in the future. A void that is over 24 h 10 min ahead of its own stamp can take no click that had happened when it was sent, so it is
a mistake whatever the file once said. `--retract` now withdraws such a void of its file. `VoidFilesTest.aRetractionTakesTheVoidFromBeforeATimeInTheFutureWasCorrected` failed without that.
