# A resent click or void acts on later rows from its new stamp (open)

**Found by** the [independent check of the last resend](../measurements/check-of-the-last-resend.md), made by a model. It takes lost history, which is beyond the promises.

**The promise.** Every click is billed exactly once. [Set-aside rows](../../docs/set-aside.md) says that an id's rows are stored only if they count as they did.

**How it showed.** Times are in hours. Each id has one lost row, and no retry. The resend is at 20. It lists nothing, deletes the folder and exits with 0.

| the lost row | after the resend | due | billed |
|---|---|---|---|
| At 0 a click of time 0 | At 30 a new click with that id, which is answered `duplicate` | 2 | 1 |
| At 1 a void with no time, which finds no click | At 30 a click with that id, which the void takes | 1 | 0 |
| At 0 a click of time −20 | At 21 its first retry, with the time 21 | 1 | 2 |

It showed in 3 of 3 runs on three nodes, and in one of the code before the resend by replay. With no loss all three are billed rightly.

**The cause.** `IdResend.plan` compares only the rows that exist at the resend. The first click's horizon, and the void's wait, then end 20 h too late.
The third is stored as a backfill, which only a near attempt repeats, so its horizon is gone. The first two follow from any resend by new stamps, and the ids look like all others, so none can be listed.

**Why no small fix is safe.** A row's horizon or wait runs from its stamp, and a stamp can't go back. So the rows that exist can give a resent row a whole new span or none, where a part of one is due. These options were reasoned through, and none was built:

| option | mends | breaks |
|---|---|---|
| Store each click as a backfill | The first case | Every click gets the third |
| Store each click as a live one | The third | Nothing is billed for it, since it is too old |
| Give a waiting void a time | The second | Its click's time is unknown, so it may miss the click that it waits for |
| List each waiting void | The second | Its click is billed if it comes within the first wait, which is the usual case |
| Store a row only once its first span has ended | The third, by listing | A day with no bill, and the first two are merely put off |

A whole fix needs a row that carries its first stamp, for dedupe and waiting. That changes the log, the archive, the id index and the recount. [The repeat of a listed retry](2027-01-10-repeat-of-a-listed-retry.md) needs much the same. It was not tried, so this is no proof that nothing can be done.
[Set-aside rows](../../docs/set-aside.md) now says that the replay covers only the rows that exist at the resend.

**The tests** are `ResentRowsTest.aResentClicksHorizonEndsWhenItWouldHave`, `aResentVoidsWaitEndsWhenItWouldHave` and `aClickThatIsResentAsABackfillKeepsItsHorizon`, which are expected to fail.
The script is [later_rows_meet_a_new_stamp.py](../../system-tests/src/test/resources/known-issues/resend/later_rows_meet_a_new_stamp.py), ads 1 to 3.
