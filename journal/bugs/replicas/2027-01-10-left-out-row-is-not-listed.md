# A resend left out a row of an unlisted last write, and exited with 0

**Found by** the [independent check of the bounded resend](../../measurements/check-of-the-bounded-resend.md), made by a model.

**How it showed.** A failover cuts a void short, whose key a `retract_if_found` had missed an hour before. The manual says that a resend lists such a void.
On three nodes the command printed "1 left out" and "nothing is set aside", and exited with 0. Only the node's log names the row.

That void was never confirmed, so no bill was wrong. By the code, the same happens to a confirmed last write that a resumed machine has lost, and its folder is deleted after 48 h.
Before 99cd2042 such a void was called known, and its folder was deleted at once.

**The cause.** `ShardQuarantine.noteWhatIsLeft` notes the problem, but the list shows only folders that are set aside. So by the code, any other row that is left out of such a write is hidden too.

**Fix.** If a resend leaves a doubtful row out, `noteWhatIsLeft` sets the folder aside, so the list names the row. Only exiting with 1 would have left the operator nothing to discard for 48 h.
Rows of such a write that are too old or are rejected are still only counted.

**Test.** `LateVoidTest` had demanded that nothing is left after such a resend. It now demands the listing, and failed without the fix. On three nodes the finder's script listed the void and exited with 1, in two runs, and is deleted.
