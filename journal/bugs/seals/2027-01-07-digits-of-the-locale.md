# `verify` failed under an Arabic or Persian locale

**Found by** the independent check of the clients, made by a model.

**How it showed.** With `LANG=ar_EG.UTF-8`, `verify` of a sound export that carries old rows ended with DuckDB's "Referenced column not found".

**Cause.** One statement got a number by `%d`, which writes the default locale's digits. Three other places did the same: two printed lines, and the name of a primed cache.

**Fix.** All four use `%s`.

**Test.** Error Prone's `DefaultLocale` now fails the build for any such use in the source. It named exactly these four. A test that sets the locale would have covered only one.
