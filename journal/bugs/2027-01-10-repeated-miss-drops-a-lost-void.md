# A resend dropped a confirmed void if an older miss was repeated (open for a lost miss)

**Found by** the [independent check of the bounded resend](../measurements/check-of-the-bounded-resend.md), made by a model, among all short stories of one verdict key. It takes lost history.

**How it showed.** A `retract_if_found` finds no void. A void with its key is then confirmed, and lost. The retraction's sender repeats it in the new history, and it misses again.
With no loss the repeat gets `void_came_later`, and the void stands. The resend calls the void known, deletes the folder and exits with 0, so the click is billed.
It showed on three nodes, in the stories and in the script. The code before 99cd2042 does the same. With no repeat, or with no loss, the click is voided.

**The cause,** by the code. `MissedVoids.ofVoid` takes any miss with a later stamp for a retraction that has undone the void. The shard keeps only a key's last miss, so a repeat looks like a first try.

**Fix.** Such a void is left out and listed, so its author decides. That also lists each one that was really undone. Keeping the stamp of a key's first miss would change a format, and would not help if that miss is lost too.
Of the check's 4,056 short stories, 18 now end wrongly with nothing listed, against 78.

**Still open.** A miss is not resent. If it is lost, its repeat withdraws a void that came later, as in 13 of those 18. The other 5 are voids that were sent again after a miss.

**Tests.** `ResentRowsTest.aConfirmedVoidIsListedIfAMissMayHaveUndoneIt` failed without the fix. `theRepeatOfALostMissWithdrawsNoLaterVoid` is expected to fail.
On three nodes the finder's script listed the void and exited with 1, in two runs. It asked for the void to be stored, and is deleted.
