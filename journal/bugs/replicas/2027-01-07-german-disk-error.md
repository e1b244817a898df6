# On a German machine, an unreadable log was never replaced (K51)

**Found by** the independent check from outside, made by a model.

**How it showed.** Opening the log gave EIO. With `LANG=de_DE.UTF-8` the replica tried again for ever, where an English one set the log aside.

**Cause.** Java gives the system's error only as words, in the system's language, and `LocalDisk` knew the English ones. The recount knows a full disk in the same way.

**Fix.** A node sets its own `LC_MESSAGES` to `C` before it starts, with one call of `setlocale`. That covers the JVM and DuckDB alike, and any later text that is matched.

**What lost.** A variable in the launcher or the unit is overruled by `LC_ALL`, and `LC_ALL=C` would change the encoding of file names.

**Cost.** The system's errors appear in English in a node's log, like the rest of it.

**Test.** `SystemLanguageTest`, which is skipped on a machine without the C library's German messages.
