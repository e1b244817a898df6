# `void --retract` reinstated an earlier click with the row's id

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the clients, made by a model. A plain list voided a click. Two days later its id was used again, and a file at the same path voided the new click by
its time, and was retracted. Both clicks were billed.

**Cause.** The command retracted every verdict id that the row might have had before it gained its time or advertiser, without looking at which click that void was on. The look-up
that followed took a void with no time to be on the id's latest click.

The console guessed in the same way. It asked which click a void's time names *now*, and a later retry of another click can be nearer to that time.

**Fix.** A story names each void's click (`click_event_time`), which the history always knew. The command guesses no id any more: it retracts the row's own, and those of the file's voids
that the story shows on the row's click. The console uses the same field.

The independent check of that fix, made by a model, found its mirror. A row with no time withdrew its own void from the earlier click, and then the file's void of the latest one. The row's own void now
chooses the click.

**Left.** The field needs format version 2, and release 0.2.0 didn't note the click of a void that waited. There both still infer the click, from the times of arrival for a void with no
time. Such a void is no longer taken to be on a later click.

**Tests.** `VoidFilesTest.aRetractionLeavesWhatTheFileGaveAnEarlierClickWithItsId` and `aRetractionWithNoTimeLeavesWhatTheFileGaveALaterClickWithItsId`, and `ConsoleTruthTest.aVoidIsShownOnItsClickThoughALaterRetryIsNearerToItsTime`.
