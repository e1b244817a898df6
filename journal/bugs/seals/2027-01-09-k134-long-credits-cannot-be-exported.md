# A day with many long credits could not be exported

K134. **Found by** the independent check of sizes and limits, made by a model, on 0.4.0.

**How it shows.** A day had 130,000 credits, each with two reasons of 1,024 Japanese characters. It sealed, but `export` ran out of memory, also with `--ledger-only`. No option helps, so that day can't be verified.

**Cause.** `ExportWriter` ends files and row groups by their rows alone. One group then holds 750 MB of text, and its database has 1 GiB.

**Fix.** A file ends once its rows take 128 MiB as text. That replaces the limit of 2,000,000 rows, and bounds each row group too.
DuckDB's own `ROW_GROUP_SIZE_BYTES` was not tried: the whole file's table would still have had to fit in the spill.

**Test.** `ExportWriterTest.manyCreditsWithTheLongestReasonsAreWritten`, which failed before. The check's script passes on a real node, with its export and `verify`.
