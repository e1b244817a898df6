# The advised `--verdict-id` could not be pasted

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** a review of the fixes, made by a model.

**How it showed.** A retraction that left another token's void advised an option that a shell splits, if the file's name has a space.

**Cause.** The stem holds the file's name, and was printed as it is.

**Fix.** It is quoted unless it is plain.

**Test.** `FileReadingTest.anAdvisedStemCanBePastedIntoAShell`.
