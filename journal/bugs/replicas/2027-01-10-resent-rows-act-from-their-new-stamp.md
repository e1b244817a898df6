# A resent click or void acts on later rows from its new stamp (open, but listed)

**Found by** the [independent check of the last resend](../../measurements/check-of-the-last-resend.md), made by a model. It takes lost history, which is beyond the promises.

**The promise.** Every click is billed exactly once. [Set-aside rows](../../../docs/set-aside.md) says that an id's rows are stored only if they count as they did.

**How it showed.** Times are in hours. Each id has one lost row, and no retry. The resend is at 20. It lists nothing, deletes the folder and exits with 0.

| the lost row | after the resend | due | billed |
|---|---|---|---|
| At 0 a click of time 0 | At 30 a new click with that id, which is answered `duplicate` | 2 | 1 |
| At 1 a void with no time, which finds no click | At 30 a click with that id, which the void takes | 1 | 0 |
| At 0 a click of time −20 | At 21 its first retry, with the time 21 | 1 | 2 |

It showed in 3 of 3 runs on three nodes, and in one of the code before the resend by replay. With no loss all three are billed rightly.

**The cause.** `IdResend.plan` compares only the rows that exist at the resend. The first click's horizon, and the void's wait, then end 20 h too late.
The third is stored as a backfill, which only a near attempt repeats, so its horizon is gone. The first two follow from any resend by new stamps, and at the resend the ids look like all others.

**Why today's rows can't mend it.** A row's horizon or wait runs from its stamp, and a stamp can't go back. So a resent row gets a whole new span or none, where a part of one is due.
A backfilled row comes closest, since only near event times repeat it. But a late click's event time says nothing of when it was stored.

**The attempts** are in [sketches.patch](../../experiments/check-of-the-resend/sketches.patch), with the random stories that measure them: `ResentStoriesTest#measure`, on the commit before the listing below.
Each story goes on after the resend, and its billed clicks are compared with a shard's that lost nothing. The figures are ids that are wrong and unlisted, and in brackets how many of them were right or listed before.

| sketch | one click with retries and a void, of 1,201 | an id that is used twice, of 1,140 | any rows, of 920 |
|---|---|---|---|
| None | 57 | 136 | 55 |
| 1. Store a retry that has a later time as a backfilled duplicate | 57 (1) | 158 (22) | 55 (1) |
| 1, and unchanged retries too | 51 (1) | 162 (26) | 55 (2) |
| 1, and store a click that came within 5 min as a backfill | 59 (3) | 93 (22) | 51 (1) |
| 1, and store each click as a backfill | 70 (14) | 65 (22) | 52 (5) |
| The same, with a made-up duplicate whose time is the first stamp | 0 | 106 (60) | 52 (19) |
| Give a waiting void its first stamp as its time | 57 | 136 | 53 (3) |
| **Store as before, and compare again later** | **0** | **0** | **0** |

Each sketch that stores otherwise bills some ids wrongly that were right, so none is in the product. A whole fix needs a row that carries its first stamp. That changes the log, the archive, the id index and the recount, and was not tried.

**What is fixed** is the silence. A node keeps a resent click history for a horizon after the resend, under a name that holds that time. It then sends it with `onlyCompares`, and the leader replays each id without the rows that may be the resend's copies.
If any id differs from what the shard counts, the folders are set aside again, and name it. A repeat of the resend lists the same ids. No plan changes, so no bill does, and the click path is untouched.

It costs the folder's space for a day, one more reading of it, and two small reads a second of that shard's leader meanwhile. An unchanged repeat by the sender looks like a copy, so an id can be listed though it is right.
Still unlisted are rows that come after that day, as a backfill can, and ids whose folder was discarded, held only a last write, or was left on a removed node.

`ResentStoriesTest.soItIsIfTheyGoOnAfterTheResend` demands that each wrong id is listed, and held for 40 seeds of 300 ids. `DoubtfulRowsTest` has the folder's life, across a restart.
On three nodes [later_rows_are_listed.py](../../experiments/check-of-the-resend/later_rows_are_listed.py) listed none of its four wrong ids before, and just those four after. With no later rows, the folder was deleted.

**The tests** of the bill are `ResentRowsTest.aResentClicksHorizonEndsWhenItWouldHave`, `aResentVoidsWaitEndsWhenItWouldHave` and `aClickThatIsResentAsABackfillKeepsItsHorizon`, which are expected to fail.
The script is [later_rows_meet_a_new_stamp.py](../../../system-tests/src/test/resources/known-issues/resend/later_rows_meet_a_new_stamp.py), ads 1 to 3.
