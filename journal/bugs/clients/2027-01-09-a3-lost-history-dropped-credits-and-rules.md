# Lost history dropped credits and rules in silence, and a resend left old clicks unbilled

**Found by** the review of what 0.4.0 admits (A3). Its [revocations](../access/2027-01-09-a3-lost-history-revived-a-token.md) were fixed first.

**How it showed.** The control shard lost history. A node that still had its credits and rules returned, took the leader's checkpoint, and said nothing of them.
And if a node with lost clicks stayed away for a day, `set-aside resend` archived them as `too_old`.

**Cause.** The control shard's scanner read only revocations. `ResentRows` sent every row as what it had been.

**Fix.**

- The scanner also reads credits, rules and retractions, from the log and from the checkpoint. The control shard's folders now go the way of a click shard's, so its special case in `ShardQuarantine` is gone.
- Each span is compared by itself, since an operator may have repeated any of them. Credits are the same if the shard has their last entry, with its number and stamp.
- `resend` enters the credits under their ids. A rule or a retraction is named in the list until the shard has it.
- What a checkpoint has proves a loss. What only a log has counts as a last write: its request may have been refused, and a log doesn't say so.
- `resend` stores a click that has grown too old as a backfill named `set-aside`, which reaches 14 days back. The shard's leader gives the rules their notice, as for any backfill.

**Not chosen,** and not built. Making rules again by a resend: the shard may have given the id to another rule, and the lost history may have retracted it in a part that no node has.
Entering credits with no operator: like the automatic rescue of clicks, that changes bills at a moment that nobody chose.

**What is left.**

- A backfilled row is a duplicate only of one whose event time is near. So if the lost history has one id twice, with event times over 24 h apart, and the first is resent as a backfill, both are billed. That follows from the code. The manual's earlier advice, a backfill by hand, did the same.
- A credit that was entered again under a new id is entered twice by a later resend.
- A credit or rule that only a log has is not listed unless some node has reason to suspect a loss. It is kept for 48 h, and `resend` sends the credit.

**Tests.** `LostControlHistoryTest`, `ResentRowsTest.aClickThatHasGrownOldIsBilledOnceAndKeepsItsVoid` and `ForkTest.clicksThatAreOverADayOldAreBilledAsABackfill`.
`clicksThatAreTooOldToBillStayUntilTheyAreDiscarded`, in `ForkTest` and `LostMachinesTest`, demanded that clicks of 25 h stay unbilled. It now waits 14 days, and demands the same.

One run on three real nodes lost 20 credits, a rule and 300 clicks to a false word, and the witness returned 30 h later. After a resend each credit and click was there once, and the rule was listed until it had been made again.
