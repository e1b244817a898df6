# Small wrong answers of the commands (open)

K145. **Found by** the independent checks of billing and of clients and connectors, made by a model, on 0.4.0.

**How it shows.** None changes a bill.

| what happens | where |
|---|---|
| `rules list` leaves out a rule's `backfill`, so a revert reads as a rule on all clicks | `RuleWatch.describe` |
| The preview of a revert calls clicks sealed that no invoice has billed | `PreviewSums.add` goes by the service day |
| `void` says that a void waits only 24 h, though a backfill can meet it later | `VerdictUpload.whyUnmatched` |
| `import` sends nothing of a log that begins with the end of a cut line | `FileOptions.rows` judges the format by that line |
| `void --preview` prices rows that sending rejects | `VoidPreview` checks no values |
| The preview of credits calls the repeats of a conflicting row duplicates | `CreditUpload.settle` |
| `void --retract` leaves a row's earlier void that had a wrong time and found no click | `Retraction.voidsOfRow` |
| `feed` won't start if its file was renamed after a crash between two pages | `FeedFile.resume` |
| The product's own `credits.csv` and list of remaining voids are refused where a value has a backslash | `Dialect.OWN_HEADERS` |

**Cause.** Each has its own, in the table.

**Suggested fix.** Mend each where it arises. A preview should check its rows with the code that sending uses. None has been tried.

**Test.** `SendingIssuesTest` shows the first, fourth and fifth. The others have none.
