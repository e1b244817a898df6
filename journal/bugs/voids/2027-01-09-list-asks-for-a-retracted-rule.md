# The list of lost rules asks for one that was retracted

**Found by** the independent check of the fixes for lost history in 0.4.1, made by a model, from reading the change that lists lost rules. It takes lost history, which is beyond the promises.

**The promise.** Of a rule or its retraction, "the list names it until you have made it again" (`docs/set-aside.md`).

**How it showed.** A rule voided 100 clicks and was retracted, both in a history that was then lost. `set-aside resend` said "create the rule again", and nothing of the retraction.
Once the rule had been made again, the control shard's item was gone, and the 100 clicks were void. Two runs showed it. In the control the rule was older than the loss, and the list asked for the retraction.
A run in which the nodes went on for longer after the retraction did not name such a rule, probably since a checkpoint had it by then.

**The cause.** A log gives a `DroppedRule.Making` and a `DroppedRule.Retraction`, which are compared singly. The shard lacks the rule, so the first is listed, and the second has "nothing to retract".
It doesn't apply to the new rule either, which is younger than the retraction. The manual's advice for a rule's voids that were left out is also to create the rule again, whether or not it was retracted.

**The fix.** A history is read from its end, so such a retraction is met first. Each lost rule that was made before it is no longer asked for: the list says that it may have been retracted, by whom and when, and the manual says to ask its author.
If a checkpoint gives the rule's id, the list is sure. Replaying the ids would be a guess, since a log also has requests that were refused or repeated.

**The test** is `LostControlHistoryTest.aRuleThatMayHaveBeenRetractedIsNotAskedFor`. The finder's script passed on real nodes, and is deleted.
