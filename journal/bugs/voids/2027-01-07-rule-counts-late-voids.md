# A rule counted voids that came too late for their clicks

**Found by** the independent check of the fixes, made by a model. After a leap of five days, rules over clicks of 58 days before reported 20,040 voided clicks, and the ledger had 40. The bills were right.

**Cause.** A rule counts a step's clicks when it logs their voids, and sends those later. By then the clicks may be out of a void's reach.

**Fix.** The costs are logged beside the voids. If any void is not answered `accepted`, `LateVoids` asks the shards for their time. For clicks that are out of reach by then, it reads in the log when their voids were stored.
One entry takes the late ones out of the figures and empties the outbox, so no leader does it twice.

The answers alone won't do: after a lost one, a void is a duplicate whether it came in time or not. Looking the costs up won't either, since a click leaves the index after 62 days.

**Cost.** A number for each click in a rule's log entries, and one more read of each shard's end after a resend. It begins with format version 2, and corrects no figure from before.

**Tests.** In `RuleLifeTest`: `aRuleCountsNoVoidThatCameTooLateForItsClick` and `aVoidWhoseAnswerWasLostCountsOnlyIfItCameInTime`, which is exact to the millisecond. `aRuleThatResumesDaysLaterVoidsWhatIsStillInReach` had pinned the wrong figure.
