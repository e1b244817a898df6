# `causes.csv` spelled two click ids alike

**Found by** the independent check of the clients, made by a model, as a lead.

**How it showed.** The ids `-x` and `'-x` were both written `'-x`, so a reader, or `void`, took one click for the other.

**Cause.** `Csv` put an apostrophe before a formula, but not before text that looked like a guarded formula. Only `clicks` did both.

**Fix.** Every download guards both. `clicks`, which guards more than that, writes its values as they are.

**Test.** Both tests of `CsvTest` failed without the fix.
