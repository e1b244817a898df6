# A resend stores a void and drops its confirmed retraction (open)

**Found by** the [independent check of the last resend](../measurements/check-of-the-last-resend.md), made by a model, as the one wrong count among 4,000 random ids. It takes lost history.

**The promise.** "Every click must be billed exactly once" (the brief). [Set-aside rows](../../docs/set-aside.md) says that a folder is deleted once all its rows have taken effect.

**How it showed.** A `retract_if_found` finds no void. In the history that is then lost, a void with its key is confirmed, and then its retraction, which is the log's last write.
The resend stores the void, calls the retraction known, deletes the folder and exits with 0. The click is never billed.
It showed in 2 of 2 runs on three nodes, and in one of the code before the resend by replay. An id with no such miss, in the same requests, is billed rightly, and so are both with no loss.

**The cause.** `ResentRows.isUndone` drops a retraction of a last write if its key has a miss of any age, since it may be the first try of the one that missed. This miss is older than the void, so it can't be.
The row is dropped before the replays, which therefore agree. It drops a void of a last write in the same way: one random id had a void there that came 23 h after a miss, and its click stayed billed.

**Not tried.** Dropping the void with its retraction, or listing the id.

**The script** is [later_rows_meet_a_new_stamp.py](../../system-tests/src/test/resources/known-issues/resend/later_rows_meet_a_new_stamp.py), ads 4 and 5. `ResentRowsTest.aRetractionInTheLastWriteIsNotTakenForAMissFromBeforeItsVoid` is expected to fail.
