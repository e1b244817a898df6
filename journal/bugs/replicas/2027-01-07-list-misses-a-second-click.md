# A daily list at one path left an id's second click billed, and said nothing

**Found by** the independent check of the clients, made by a model. A list with no times voided a click. Two days later its id was a new click, and that day's list at the same path named it.
`void` counted a duplicate and exited with 0.

**Cause.** A row with no time has one verdict id for all clicks with its id, and a duplicate was taken for success.

**Fix.** For such a duplicate the command reads the story. If the void is on an earlier click and the latest is billed, the row fails and says what to give. That costs a request for each
repeated row with no time.

It can't void the click by itself: the row may as well be the first day's file, sent again, and that must change nothing.

**Test.** `VoidFilesTest.aListThatRepeatsTheVoidOfAnEarlierClickFails`.
