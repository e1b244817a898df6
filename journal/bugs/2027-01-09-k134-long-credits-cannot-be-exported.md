# A day with many long credits can't be exported (open)

K134. **Found by** the independent check of sizes and limits, made by a model, on 0.4.0.

**How it shows.** A day had 130,000 credits, each with two reasons of 1,024 Japanese characters. It sealed, but `export` ran out of memory, also with `--ledger-only`. No option helps, so that day can't be verified.

**Cause.** `ExportWriter` ends files and row groups by their rows alone. One group then holds 750 MB of text, and its database has 1 GiB.

**Suggested fix.** End both by their bytes too. It has not been tried.

**Test.** `ExportWriterTest.manyCreditsWithTheLongestReasonsAreWritten`.
