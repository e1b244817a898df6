# A click that was sent once and rejected is counted

**Found by** the independent check of the core, made by a model. A node's open connections to a click leader went silent for 5 s. A click that was 5 min 4 s ahead was answered
`rejected` with `in_future`, and was counted 5 s later: 7 of 7 clicks, and 0 of 3 without the fault. A sender that sends such a click again under a new id is billed twice.
It did not show with the leader paused, or cut off for 28 s.

**Cause.** `Router.LeaderCall` tries again when a connection goes silent or the leader changes. The first try stays in the closed socket, and the kernel delivers it once the link is
back. It then gets a new stamp, by which the click is valid. The router knows that an earlier try may be stored (`maybeStored`), but heeds that only in a refusal of the whole
request, and passes on an answer's rejections as they are. By reading, the same holds for a void that is answered `too_many_waiting`; that was not run.

**Open.** It was found too late for a fix on the click's path to be checked; none has failed. After a try whose fate is unknown, a rejection that time can undo should be
answered `retry` with `unknown`. Until then, send a rejected click again only under its own id.

**Test.** `RouterTest.aClickIsNotRejectedAsInTheFutureWhileAnEarlierTryMayYetCountIt`, marked `@KnownIssue`. It has real routers and scripted leaders, so it shows the
answer, and not the later count.
