# K127: one lost file of a sealed day prevented all growth

**Found by** the independent check of growth, made by a model.

**How it showed.** After a restore from a backup that lacked one archive file, a growth waited for ever with "no replica of click-0 gives …".

**Cause.** A child demanded every file, though its parent served without that one.

**Fix.** A child does without a file of a closed day if all its parent's voters say that they lack it, and none has it on a cold disk that is away. It reports the file missing, and fetches it if the parent gets it back.
After the fence, a majority's word does for a replica that was warmed. Otherwise a node's death there would have blocked the opening, as in [K103](2027-01-09-k103-fence-on-a-bare-majority.md).

A lost manifest of a day still holds a growth up, before the fence, and so does [a lost file of verdicts](2027-01-09-growth-past-lost-file-stops-seals.md). A lost file of the open day does too, until that is closed.

**Test.** `InheritedFilesTest.aFileOfAClosedDayThatTheParentHasLostHoldsUpNeitherTheFenceNorTheOpening`, seen failing.
