# `verify` passed a forged page index (S7)

**Found by** reasoning, when seals got format 2. It was admitted then, and is now reproduced.

**How it showed.** A file of invoice lines got a page index that gave all its costs as zero, and `SHA256SUMS` was made to match. `verify` passed it under the true seal's hash. DuckDB ignores such an index, but other
readers use it to skip pages or to find them, so an auditor's query could miss rows.

**Cause.** The seal fixes the ledger's tables by their rows, not their bytes. `ShapeCheck` asks DuckDB what else a file says, and DuckDB doesn't tell of page indexes.

**Fix.** It reads the footer itself, and refuses a file that points to either kind of index. No release's `export` has written one. Archive files have them, and are fixed by their bytes.

**Test.** `SealAndAuditTest.refusesAPageIndex`, for both kinds and both formats of seal. All three cases fail without the fix.
