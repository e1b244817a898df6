# A path was taken for SQL's names, and a full disk was known only in English

**Found by** the independent check from outside, made by a model. The second part was its lead, from reading.

**How it showed.** With `${HOSTNAME}` in the data folder's path, the first day with an old void never sealed. `verify` failed under such a folder, and `export --out '~audit'` too.

**Cause.** `Database` replaced `${name}` anywhere in a statement, also within a quoted path. DuckDB expands a leading `~`. And the text "No space left on device" is the system's, in its language, so
elsewhere a full disk failed the recount in place of dividing its passes.

**Fix.** Names within quotes and comments are left alone, and paths are made absolute. A lack of room is known by DuckDB's own words for a failed write. My first pattern began with "IO Error: ", and a real
write to `/dev/full` showed that DuckDB wraps the message.

A path with both a backslash and one of `*?[` still failed with "No files found", since DuckDB's patterns take a backslash for a separator.
A class that matches a backslash without holding one, `[!]-~ -[]`, found no file, and nor did `?`: DuckDB also splits the names that it lists.
But it opens a pattern that matches nothing as a plain path. So `FilePatterns` gives such a path unescaped. By itself that read `a/b 1/` in place of `a\b [1]/` where both existed, so it first asks what the
pattern matches, and refuses any other file by name.

**Left.** A path with a backslash and two folders named `**` fails, with "Cannot use multiple '**' in one path". Exports to folders named `a\b`, `a**b`, `**`, `**/x/**`, `c\**` and `d\[1]` were written and verified.

**Cost.** A write that fails for another cause is first tried again with less spill. **Tests.** `DatabaseTest`, and `OldRowsTest`, which now runs in such a folder.
