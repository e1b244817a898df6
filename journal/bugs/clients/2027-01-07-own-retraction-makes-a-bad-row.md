# A file that retracted its own voids reported them as bad rows

**Found by** the independent check of the fixes, made by a model.

**How it showed.** A file voided a click, and retracted it further down. After a lost answer, or when the file was sent again, the void's row was bad ("was retracted"), and the command exited with 1. The bill was right.

**Cause.** The repeat of a withdrawn void is answered `retracted`, and the command took that for a void that was meant to stand.

**Fix.** Such a row is a duplicate if a row below it retracts the same verdict. Its report waits for the end of the file, so it doesn't depend on how soon the answer comes.

A first fix compared the rows' own verdict ids, and waited for only 50,000 rows. A second check showed that it missed a retraction with no time, or far below. Now the click's story says which voids a retraction stands for.
For the same reason, the repeat of a retraction with no time was told "no void". It is now a duplicate.

**Left.** At most 50,000 such voids wait, to bound the memory. One beyond that whose retraction has not been read yet, or one that another file retracts, is still reported as retracted, which is true.

**Tests.** In `VoidFilesTest`: `aFileThatRetractsItsOwnVoidsCanBeSentAgain`, `aFileThatRetractsItsVoidWithNoTimeCanBeSentAgain`, `aFileThatRetractsAVoidFromFarAboveCanBeSentAgain` and `aFileThatWasCutDownToItsIdsCanBeRetractedAgain`.
