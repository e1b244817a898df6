# A resend called a confirmed click known, and deleted its only copy

**Found by** the independent check of disks and lost history in 0.4.0 (K122).

**How it showed.** A backfill brought 100 clicks that were five days old. An hour later 100 new clicks with the same ids were confirmed, rightly, and then lost with their history.
`set-aside resend` said that they "were known", deleted the folders, and exited with 0. None was billed. Also, each repeat of a resend archived backfilled rows again.

**Cause.** `ResentRows` had its own rule for duplicates, from before backfills: any valid attempt of the id within the horizon of the stamp. It did not search for backfilled rows at all.

**Fix.** `SameClick` calls a row known if the later of it and a stored attempt repeats the earlier, by the table in `counting.md`. So a click that was too old for a resend, and was then backfilled, is now known as well.

**Not chosen.** `Lineage.repeatedBy` looks only back from the end of the log. A resent row lies in the middle, and a sender's later repeat must count too. So `Attempt.repeats` states the rule for one pair. The id index keeps its own packed form of it.

**Cost.** The search for a backfilled row covers the stamps of up to 16 days. That was not timed.

**Tests.** In `ResentRowsTest`: `aClickIsStoredThoughABackfillHasBroughtAnOlderOneWithItsId`, `aBackfilledRowIsArchivedOnceHoweverOftenItIsSent` and `aClickThatWasBackfilledDaysLaterIsKnownAndNotTooOld`.
