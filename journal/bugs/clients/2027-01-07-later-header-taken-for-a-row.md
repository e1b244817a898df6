# Rows below a later CSV header were read by the old columns

**Found by** the independent check of the clients, made by a model.

**How it showed.** Two files with their columns in different orders were joined. After `click_id,copy_of` and then `copy_of,click_id`, `void` voided the honest clicks. When the first file had no last line end,
`import` billed all of the second to its ad's id. Both named one line, with another cause.

**Cause.** A line that was not plainly a header was a row, good or bad, and reading went on.

**Fix.** `HiddenHeaders` asks of each such line whether it could be a header or hold one, and if so the file ends there. That is a line that

- has a value that names the click id, or a first value that ends in that name, and no number, time or action in a column that is read;
- has a value that ends in that name, and has too few or too many values, or two more names of fields;
- has the name within a broken quote, or within quotes that swallow rows; or
- is a header by another separator.

Taking such a line for the header lost: it may be a row with an unfilled macro, and a row that has run into a header can't be told from the first column's name.

**Cost.** A file for `void` that has the bare value `click_id` in another column, and no time, advertiser or action, ends at that row until the value has an apostrophe before it.

**Tests.** `FileReadingTest.noRowBelowADoubtfulHeaderIsRead` and `aFileThatIsCutAnywhereAndJoinedToAnotherBillsNobodyElse`. `aRowMayMentionTheClickId` holds the other side.
