# `void` read another click's id from `causes.csv`

**Found by** the independent check of the clients' fixes, made by a model, as a lead.

**How it showed.** `causes.csv` listed the id `'NULL` as it is. `void` took the apostrophe for a guard, and voided another advertiser's click `NULL`. It refused the id `1.5E17`.

**Cause.** [The earlier fix](2027-01-08-two-ids-one-spelling-in-csv.md) gave downloads the guard against formulas, but `void` reads by the wider one of `clicks`, which only the commands had.

**Fix.** `CsvGuard` has moved to the server, and `causes.csv` spells its texts with it. A reason of several lines so gets an apostrophe too.

**Not so.** The lead also named ids that a spreadsheet turns into numbers or dates, such as `007`. No output guards those, and the docs say to open ids as text.

**Test.** `BillingCommandsTest.voidReadsTheSameIdsFromAnEntrysCauses` failed without the fix.
