# The repeat of a retry that a resend has listed is billed again (open, but listed)

**Found by** the independent check of [the resend by replay](../voids/2027-01-09-resend-misplaces-voids.md), made by a model. It takes lost history, which is beyond the promises.

**How it showed.** Times are in hours. A click at 0 is kept, and its retry at 20, with the time 20, is lost. The resend is at 26, and at 27 the sender repeats the retry. It is billed as a second click.
A void that would have found its click through such a retry stays pending.

**The cause.** The retry had held its id's horizon open until 44. Stored at 26 it would be a click itself, and a stamp can't go back.

**The attempt.** The resend had called the retry known. Storing each retry that was still a duplicate, and listing the rest, was tried and undone. The check showed that it held the horizon open too long, so that 100 of 100 new clicks
with reused ids were duplicates, and that it listed 2,000 of 2,000 unchanged retries. The resend now lists only retries with another time. That tells the operator, but doesn't stop the second bill.
An unchanged retry is still called known, though a later void with no time may have needed it.

**A second attempt** stored such a retry as a backfilled row, which is a duplicate whatever its stamp, and holds the horizon only for near event times. Of 1,201 random stories of one click, 181 ended wrongly in place of 232.
But of 1,140 ids that were used twice, 22 that had been right, 17 of them listed, lost a late second click in silence. So it is only [a sketch](2027-01-10-resent-rows-act-from-their-new-stamp.md). A whole fix needs a row that carries its first stamp.

**What is fixed.** The id of an unchanged retry is now listed a day after the resend if a void has missed its click for want of it, by the comparison on that page.

**On three nodes,** with the storing of retries undone, [retry_after_resend.py](../../experiments/check-of-the-resend/retry_after_resend.py) still billed 7 clicks for 3. The resend listed three of the four ids, and not the one with the unchanged retry.

**The tests** are `ResentRowsTest.itsRepeatIsNotBilledThenEither` and `aLostRetryStillLeadsALaterVoidToItsClick`, which are expected to fail.
