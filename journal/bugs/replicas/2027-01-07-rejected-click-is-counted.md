# A click that was sent once and rejected is counted

**Found by** the independent check of the core, made by a model. A node's open connections to a click leader went silent for 5 s. A click that was 5 min 4 s ahead was answered
`rejected` with `in_future`, and was counted 5 s later: 7 of 7 clicks, and 0 of 3 without the fault. A sender that sends such a click again under a new id is billed twice.
It did not show with the leader paused, or cut off for 28 s.

**Cause.** `Router.LeaderCall` tries again when a connection goes silent or the leader changes. The first try stays in the closed socket, and the kernel delivers it once the link is
back. It then gets a new stamp, by which the click is valid. The router knows that an earlier try may be stored (`maybeStored`), but heeds that only in a refusal of the whole
request, and passes on an answer's rejections as they are. By reading, the same holds for a void that is answered `too_many_waiting`; that was not run.

**Fix.** An answer that comes while another try may be stored passes through `Request.despiteAnotherTry`. For clicks and verdicts that takes back the rejections which depend on the
moment: `in_future`, `too_old` (the first try may have been in time), `too_many_waiting` and `ambiguous`. They are answered `retry` with `unknown`, and the other items keep their answers. The sender's repeat is a new call, and
gets the rejection. No try begins once one has been answered. The mark stays on the node that asked, so no format changes.

`conflict` holds as long as its key does, and `no_void` is logged as a miss, so both stand.

**An option that lost.** Failing the whole call. One message carries many senders' items, and a bad item must not spoil the others.

**Cost.** One uncontended lock for each message. Around a change of leader, such items are sent once more.

**Tests.** `RouterTest.aClickIsNotRejectedAsInTheFutureWhileAnEarlierTryMayYetCountIt`, which failed before, has real routers and scripted leaders, so it shows the
answer, and not the later count. Also `aRejectionStandsOnceNoTryOfItsCallCanHaveBeenStored`, and `GatewayTest.aRejectionThatAnotherTryMayUndoIsToBeSentAgain`.

**What it left.** The sender's repeat could still be rejected while the first try was held. [The client now heeds that](../clients/2027-01-08-client-forgets-an-unknown-try.md).
