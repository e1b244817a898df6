# A wrong checkpoint was stored though another replica objected

**Found by** `WrongStateTest`, in 1 of 7,680 runs (`CLICK_CHECKPOINT leader`, seed 15 at daa29798).

**How it showed.** A bit flipped in the hash of an old listing, in a checkpoint that the leader was saving while the third node was away. The other replica objected, and the leader stored it all the same.
The third node copied it, and the two outvoted the sound replica.

**Cause.** A dispute holds a checkpoint back only if a replay can settle it, which it can't for a claim of the stored checkpoint. That was judged by the claim's name.
But a checkpoint repeats the claims of the one before, so a wrong value in anything old passed for stored.

**Fix.** `Witness` takes a claim for stored only if its digest is the stored one too. No claim or message changes.

**Test.** `SpreadingStateTest.norThoughItsStoredCheckpointHasARightClaimOfThatName` failed before. Its first form looked at the disk only after 30 s and passed without the fix, so it now watches throughout.
