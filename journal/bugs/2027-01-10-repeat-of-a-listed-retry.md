# The repeat of a retry that a resend has listed is billed again (open)

**Found by** the independent check of [the resend by replay](2027-01-09-resend-misplaces-voids.md), made by a model. It takes lost history, which is beyond the promises.

**How it showed.** Times are in hours. A click at 0 is kept, and its retry at 20, with the time 20, is lost. The resend is at 26, and at 27 the sender repeats the retry. It is billed as a second click.
A void that would have found its click through such a retry stays pending.

**The cause.** The retry had held its id's horizon open until 44. Stored at 26 it would be a click itself, and a stamp can't go back.

**The attempt.** The resend had called the retry known. It now stores one that is still a duplicate, which mends the case of an earlier resend, and lists the others. That tells the operator, but doesn't stop the second bill.
A whole fix needs a new kind of row, which is a duplicate whatever its stamp. That was not tried.

**The test** is `ResentRowsTest.itsRepeatIsNotBilledThenEither`, which is expected to fail.
