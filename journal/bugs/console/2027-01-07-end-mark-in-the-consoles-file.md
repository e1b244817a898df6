# The console saved the end mark in a CSV file

**Found by** the independent check of the fixes, made by a model.

**How it showed.** Behind a proxy that drops unknown headers from answers, a download had one more line, of four random numbers.

**Cause.** The console cut [the mark](../clients/2027-01-07-cut-downloads.md) off only if the answer announced it. The Java client looks at the body first.

**Fix.** So does the console. The mark is its own random text, so no file ends with it by chance.

**Test.** `ConsoleTruthTest.theEndMarkIsNotSavedThoughAProxyDropsItsHeader`.
