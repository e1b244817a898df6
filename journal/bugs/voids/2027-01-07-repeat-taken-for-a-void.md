# `void --retract` of one click reinstated an earlier click with its id

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the clients, made by a model.

**How it showed.** A list of bare ids voided a click. The id came again a day later, and the list was sent again and refused, with the advice to give the time. That was done, and the row with the time was later retracted.
The command exited with 0, and the first click was billed again too.

**Cause.** The refused row left a `duplicate` in the id's story. A duplicate names no click, so `FormerVoids` guessed one as it does in format version 1: the latest before it. That made the first click's verdict id
look like one of the second click's.

**Fix.** `FormerVoids` judges one void for each verdict id: the last that took effect or waited, which is the one that a retraction withdraws, or else the first. All three places that ask for a void's click use it.
The first void alone would not do, since a rejected one holds no key, and a key is free again after 62 days.

**Test.** `VoidFilesTest.aRepeatOfAnEarlierClicksVoidIsNotTakenForOneOfTheLatest`.
