# A resend stored a void and dropped its confirmed retraction

**Found by** the [independent check of the last resend](../../measurements/check-of-the-last-resend.md), made by a model, as the one wrong count among 4,000 random ids. It takes lost history.

**The promise.** Every click is billed exactly once. [Set-aside rows](../../../docs/set-aside.md) says that a folder is deleted once all its rows have taken effect.

**How it showed.** A `retract_if_found` finds no void. In the history that is then lost, a void with its key is confirmed, and then its retraction, which is the log's last write.
The resend stores the void, calls the retraction known, deletes the folder and exits with 0. The click is never billed.
It showed in 2 of 2 runs on three nodes, and in one of the code before the resend by replay. An id with no such miss, in the same requests, is billed rightly, and so are both with no loss.

**The cause.** `ResentRows.isUndone` dropped a retraction of a last write if its key had a miss of any age, since it may be the first try of the one that missed. This miss is older than the void, so it can't be.
The row was dropped before the replays, which therefore agreed. It dropped a void of a last write in the same way: one random id had a void there that came 23 h after a miss, and its click stayed billed.

**The fix** is `MissedVoids`. A `retract_if_found` is logged only if it finds a void, so its repeat can miss only if that void was lost and stays out.

| a row of a last write | is now |
|---|---|
| A retraction whose void is replayed, or that has no lost void | Replayed, whatever has missed |
| A retraction whose void is kept out | Listed |
| A void with a miss of a later stamp | Known, as before |
| A void with any other miss | Listed. A miss has the stamp of the entry before it, so it may have followed the void |

A listed row is known once the shard has its like. A margin of some minutes, beyond which a miss would count as earlier, was considered and not built: nothing shows that the entry before a miss is recent.

**The tests** are `ResentRowsTest.aLastRetractionIsStoredThoughOneHadMissedBeforeItsVoid`, `aLastVoidIsListedIfAMissSeemsEarlier` and `aLastRetractionWhoseRepeatHasMissedWithdrawsNoLaterVoid`. All failed without the fix, the last only since it expects the listing.
`aRetractionInTheLastWriteIsNotTakenForAMissFromBeforeItsVoid` had been expected to fail, and now passes.

**On three nodes,** ad 4 of [the script](../../../system-tests/src/test/resources/known-issues/resend/later_rows_meet_a_new_stamp.py) is billed, and its control holds. `stored_retry.py` holds. [The random stories](../../measurements/check-of-the-last-resend.md#random-stories) ran once each:

| seed | ids listed, before and now | unlisted with a wrong count, before and now |
|---|---|---|
| 703 | 656 and 655 | 1 and 0 |
| 704, with rows of 0.4.0 and a growth | 684 and 682 | 2 and 1 |

The ids listed now are those of the second resend. The one wrong count is the case that the check names: a `retract_if_found` missed a lost void, which was then sent again. The shard answered both as it should.
