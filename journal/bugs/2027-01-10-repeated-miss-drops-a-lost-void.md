# A resend drops a confirmed void if an older miss was repeated (open)

**Found by** the [independent check of the bounded resend](../measurements/check-of-the-bounded-resend.md), made by a model, among all short stories of one verdict key. It takes lost history.

**How it showed.** A `retract_if_found` finds no void. A void with its key is then confirmed, and lost. The retraction's sender repeats it in the new history, and it misses again.
With no loss the repeat gets `void_came_later`, and the void stands. The resend calls the void known, deletes the folder and exits with 0, so the click is billed.
It showed on three nodes, in the stories and in the script. The code before 99cd2042 does the same. With no repeat, or with no loss, the click is voided.

**The cause,** by the code. `MissedVoids.ofVoid` takes any miss with a later stamp for a retraction that has undone the void. The shard keeps only a key's last miss, so a repeat looks like a first try.

**Not tried.** Listing such a void, which would also list each one that was really undone. Or keeping the stamp of a key's first miss, which would not help if that miss is lost too.

**A lost miss** has a like effect, which no resend can mend, since a miss is not sent: its repeat withdraws a void that came later.

**The script** is [repeated_miss_drops_a_void.py](../../system-tests/src/test/resources/known-issues/resend/repeated_miss_drops_a_void.py). There is no `@KnownIssue` test.
