# A resend leaves out a row of an unlisted last write, and exits with 0 (open)

**Found by** the [independent check of the bounded resend](../measurements/check-of-the-bounded-resend.md), made by a model.

**How it showed.** A failover cuts a void short, whose key a `retract_if_found` had missed an hour before. The manual says that a resend lists such a void.
On three nodes the command printed "1 left out" and "nothing is set aside", and exited with 0. Only the node's log names the row.

That void was never confirmed, so no bill was wrong. By the code, the same happens to a confirmed last write that a resumed machine has lost, and its folder is deleted after 48 h.
Before 99cd2042 such a void was called known, and its folder was deleted at once.

**The cause.** `ShardQuarantine.noteWhatIsLeft` notes the problem, but the list shows only folders that are set aside. So by the code, any other row that is left out of such a write is hidden too.

**Not tried.** Setting the folder aside there, as `notSent` does. Or exiting with 1 if a row was left out.

**The script** is [left_out_of_an_unlisted_write.py](../../system-tests/src/test/resources/known-issues/resend/left_out_of_an_unlisted_write.py). There is no `@KnownIssue` test.
