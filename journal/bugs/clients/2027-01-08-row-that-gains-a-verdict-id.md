# `void --retract` exited with 0 though the row had voided the click before it had an id

Superseded by [A retraction reports what is left](../../decisions/a-retraction-reports-what-is-left.md).

**Found by** the independent check of the clients, made by a model.

**How it showed.** A list of ids was voided, given a `verdict_id` column, sent again, and retracted. The command reported success. The first void stood, and the day sealed without the click.

**Cause.** For a row with an id of its own, the command never read the click's story.

**Fix.** It does now. The row is bad if a void under the file's stem keeps the click void once all the file's rows are retracted.

**Wrong guess.** I first asked only for the token's own voids that were in effect. A second check showed the same silence for a void that still waited, and for another token's from that path. `alsoIfThatVoidStillWaitsOrIsAnotherTokens` failed until both counted. Then I counted every void that had ever waited, and a third check got "stays void" for a billed click (`butNotIfThatVoidHasMissedTheClick`).

**What lost.** To withdraw that void too. A file may have been cut down to one of two rows for a click, and all of standard input shares a stem, so that could bill a click that was meant to stay void.

**Cost.** One read for each such row, as for the others.

**What stays.** An *earlier* void under a `--verdict-id`, or under a `verdict_id` that was edited since, is taken for another file's, since nothing ties it to this one.
An edited row and two files with ids of their own send the very same verdicts. To fail on any earlier void of the token would fail the second case too, for as long as the other file's void is meant to stand.
A fix has to store the file's path with the verdict, which is a new format. In `VoidFilesTest`, `aRetractionDoesNotPassOverWhatTheFileGaveUnderAnEarlierStem` and `norWhatTheRowGaveUnderAnEarlierId` are expected to fail.

**Test.** `VoidFilesTest.aRetractionFailsWhileTheVoidFromBeforeItsRowHadAnIdStands` failed without the fix. The check's script passes.
