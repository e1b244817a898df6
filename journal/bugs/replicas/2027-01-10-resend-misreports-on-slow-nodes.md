# A resend said "stored 0" on slow nodes

**Found by** the [independent check of the last resend](../../measurements/check-of-the-last-resend.md), made by a model, as two leads. No row was lost.

| how it showed | cause | fix |
|---|---|---|
| Rows that it had just stored were called known | `PatientLeader` repeated a request after 2 s, and only the repeat's answer counted | A leader that has a write is awaited for a minute. A change of leader is still followed at once |
| The command printed "stored 0" and exited with 1, while the resend went on | It took a node that missed one poll for one that had finished | It waits a minute for a node that has answered before, and then says that its numbers may lack that node |

**What is left.** If the first answer is lost, as with its leader, the rows still count as known. The manual says so. A node that dies during a resend now holds the command up for a minute.
If it is back sooner, its counts begin again, and the command prints "stored 0" and exits with 1, with no advice. A later check saw that once. It is open, and has no test.

**The tests** are `SlowResendTest` and `SetAsideCommandTest`, which failed without the fixes. Neither fault was forced on real nodes.

The same check found `SplitHistoryTest` weaker than its first form. It now reads each folder to show that the click and the later row lie apart, and a second test sees the folders deleted.
