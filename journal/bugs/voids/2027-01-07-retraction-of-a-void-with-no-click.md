# `void --retract` succeeded, and the click stayed void

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the clients, made by a model.

**How it showed.** A file listed an id with no time, and that void found no click. Later the id was used again, and the file voided the new click by its time. Cut down to the id, it was retracted
with "1 accepted", but only the void that never had a click was withdrawn.

**Cause.** A row means the click of its own void. If that void had none, the file's other voids were not looked at.

**Fix.** A void that found no click names none, so the row means the id's latest click, as any row with no time does.

**What stays.** If the row's own void did hit an earlier click, the retraction reinstates that one alone. That is what the row did, and the later click has a row of its own.

**Test.** `VoidFilesTest.aRowWhoseOwnVoidFoundNoClickRetractsWhatTheFileGaveTheLatest`.
