# A resend dropped a confirmed void if an older miss was repeated (open for a lost miss that is repeated before the resend)

**Found by** the [independent check of the bounded resend](../../measurements/check-of-the-bounded-resend.md), made by a model, among all short stories of one verdict key. It takes lost history.

**How it showed.** A `retract_if_found` finds no void. A void with its key is then confirmed, and lost. The retraction's sender repeats it in the new history, and it misses again.
With no loss the repeat gets `void_came_later`, and the void stands. The resend calls the void known, deletes the folder and exits with 0, so the click is billed.
It showed on three nodes, in the stories and in the script. The code before 99cd2042 does the same. With no repeat, or with no loss, the click is voided.

**The cause,** by the code. `MissedVoids.ofVoid` takes any miss with a later stamp for a retraction that has undone the void. The shard keeps only a key's last miss, so a repeat looks like a first try.

**Fix.** Such a void is left out and listed, so its author decides. That also lists each one that was really undone. Keeping the stamp of a key's first miss would change a format, and would not help if that miss is lost too.
Of the check's 4,056 short stories, 18 now end wrongly with nothing listed, against 78.

Of those 18, 5 are voids that were sent again after a miss. In the other 13 the miss is lost, and its repeat withdraws a void that came later.

**Tests.** `ResentRowsTest.aConfirmedVoidIsListedIfAMissMayHaveUndoneIt` failed without the fix.
On three nodes the finder's script listed the void and exited with 1, in two runs. It asked for the void to be stored, and is deleted.

## A lost miss

**The cause.** A miss is in no archive file, so it can't be resent once the lost log is trimmed.

**Fix.** Before it judges committed rows of a resend, the leader logs the mark that a rebuilt run has, which stands for a miss of every key. It is an entry that 0.4.0 knows, and is off the click path.
For 62 days that shard then answers `may_be_repeat` to each `retract_if_found` that would withdraw a void, also to a first try. That is its cost. `void --retract` goes on with a plain retraction by itself.

| option, not built | why not |
|---|---|
| Doubt only the keys of the resent voids | The void may as well come after the loss, or after the resend |
| Send the misses of the lost log | They are gone from a trimmed log, which would still need the mark |

**Still open.** Until the resend, the shard doesn't know that it has lost anything, and takes the repeat for a first try. Its archive then looks like that of a void that was rightly retracted.
No mark is logged either if the shard has lost no committed row, or gets none after it was divided.

**Tests.** `ResentRowsTest.theRepeatOfALostMissWithdrawsNoLaterVoid` was expected to fail, and passes, as does `norOneThatCameAfterTheLoss`. `norDoesItBeforeTheResend` is expected to fail.
On three nodes [lost_miss.py](../../experiments/check-of-the-resend/lost_miss.py) billed 4 clicks for 1 before the fix, and 1 after it, and with no loss.
