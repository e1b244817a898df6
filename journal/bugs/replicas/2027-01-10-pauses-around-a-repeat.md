# A sender that pauses before a repeat and after it was passed by the time (open on a `local` cluster)

**Found by** a seed of `BacklogTest`, once its senders paused between requests. It was not run on real nodes, with or without the fix.

**How it showed.** After a stop of days, one click of a backlog's request is too early, and waits for the first step. Its sender repeats it 40 s after that step, and sends its next request 40 s later. All of that request was `too_old`, though the sender was never silent for 50 s.

**Cause.** The repeat of one click reaches one leader. The others see nothing of the backlog for 80 s, and stepped again after 60.
[`LeadWatch`](../voids/2027-01-10-pull-passes-a-waiting-backlog.md) already allowed two turns for this, but only after a fault.

**Fix.** What a node has seen holds the time for the same two minutes, and both take that span from one place. An operator's steps through a gap still go by the last minute.

| option | result |
|---|---|
| Begin `LeadWatch`'s two minutes anew at each leap | Not built. By the code, each small leap behind a steady share of old clicks would stop the count of its day |
| A second minute only if no backlog was seen in the first | Not built. One sender that is seen would hide another that pauses |
| 105 or 110 s, to keep the tests' old limits | Both missed them too, and leave less time for the requests themselves |

**Cost.** The time catches up by 17.5 h in 2 minutes, where it took one. By that rate, a stop of 13 days takes 17 minutes more. In the model:

| span | a request of 40 h, repeated whole | a backlog of 3 days in six parts |
|---|---|---|
| 60 s | 1,112 s | 1,298 s |
| 105 s | 1,202 s | 1,413 s |
| 110 s | 1,222 s | 1,431 s |
| 120 s | 1,232 s | 1,462 s |

**Tests.** `BacklogTest.aSenderThatPausesBeforeARepeatAndAfterItIsNotPassed` lost clicks without the fix, and so did 1 of 40 seeds of the new `sendersThatPauseBeforeARepeatAndAfterItLoseNothing`.
With the fix, that test and the widened one below passed 200 seeds each.

Three tests demanded the old rate, which no fix can keep: a leader can't tell a sender that is unseen for 100 s from one that has ended. They now demand the new one. The fix's author changed them.

| test | was | is |
|---|---|---|
| `aRequestThatIsRepeatedWholeDoesNotHoldTheTimeBack`, 40 h and not `local` | 20 minutes, with 88 s to spare | 22, with 88 s |
| `aBacklogThatComesInPartsOfHoursIsThroughInMinutes` | 23 minutes, with 82 s to spare | 25, with 38 s |
| `sendersThatShareALeapPullOnlyAfterFifteenMinutes` | at most a step a minute, and 3 days in 20 minutes | at most a step in 2 minutes, and 3 days in 24 |

**The narrowed test.** The author of `leadsThatMoveOrLapseAtAnyMomentCostNoClick` had kept its sender's two pauses under 50 s in all, in two places. The verdict of a model that didn't write it: both made it weaker than the manual's promise.

- Until the first step was past. That hid this bug: widened, 1 of 40 seeds lost clicks without the fix, and none with it. It is wide again.
- On a `local` cluster, throughout. That hides a loss which had no test of its own. It stays narrow, and the loss has a test now.

**Still open.** A `local` cluster keeps one minute, so 4 s without a leader lose the backlog of a sender that pauses for 50 s twice.
Two minutes [were built before](../voids/2027-01-10-pull-passes-a-waiting-backlog.md), and the Kafka sink's backlog of 40 h then missed the 180 s that K111's script allows. That was not tried again.
`BacklogTest.onALocalClusterASenderThatPausesBeforeARepeatAndAfterItIsNotPassed` is expected to fail.
