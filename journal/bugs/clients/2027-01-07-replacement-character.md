# A source with U+FFFD was stored, but the commands refused it

**Found by** the independent check of the clients, made by a model. `import` refused such a row of a listing, and `--source` blamed the locale.

**Cause.** Files, arguments and queries were each decoded leniently, and that character was then taken for the decoder's own.

**Fix.** A file's bad bytes become half a surrogate pair, which no text has. A query may have the character if it was escaped as itself. An argument may have it if the
process's command line has those very bytes, since the JVM has decoded it before any of our code runs. Bad bytes are refused as before.

**Tests.** `FileReadingTest.aReplacementCharacterThatIsWrittenInUtf8IsText` and `RuleCommandsTest.aSourceWithAReplacementCharacter...`.
