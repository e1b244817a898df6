# `void --retract` left the clicks of a mended file void

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the clients, made by a model. A file was voided, saved by an editor that drops milliseconds, sent again, and retracted, with exit 0. 99 of 100 clicks stayed void.

**Cause.** A row's verdict id holds its time, but a time that is near enough names the same click. So each click had two voids, and the first one's id can't be guessed.

**Fix.** After a row's retractions, the command reads the click's story, and also retracts the voids with this file's stem that name the same click (`FormerVoids`). If it can't
read that, the row is unconfirmed.

Taking the time out of the id would make two clicks of one id conflict, and change the ids of files that are voided already. A code for "still void" in the answer
would need a new format, and wouldn't say by which void.

**Cost.** One story for each retracted row with no `verdict_id`, 16 at a time. On a busy machine 30,000 rows took 31 s to retract, and 4 s to void. A story lists an id's first 200 verdicts, so a later one is not found.

**Test.** `VoidFilesTest.aRetractionWithdrawsWhatTheRowGaveBeforeItsTimeWasMended`.
