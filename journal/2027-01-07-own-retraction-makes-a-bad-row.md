# A file that retracted its own voids reported them as bad rows

**Found by** the independent check of the fixes, made by a model.

**How it showed.** A file voided a click, and retracted it further down. After a lost answer, or when the file was sent again, the void's row was bad ("was retracted"), and the command exited with 1. The bill was right.

**Cause.** The repeat of a withdrawn void is answered `retracted`, and the command took that for a void that was meant to stand.

**Fix.** Such a row is a duplicate if a row below it retracts the same verdict. Its report waits for the end of the file, or for 50,000 more rows, so it doesn't depend on how soon the answer comes.
The command never has more rows unanswered, so this covers every lost answer.

**Left.** If a whole file is sent again, a void whose retraction is over 50,000 rows below it, or in another file, is still reported as retracted, which is true. Waiting for every row would take memory without bound.

**Test.** `VoidFilesTest.aFileThatRetractsItsOwnVoidsCanBeSentAgain`.
