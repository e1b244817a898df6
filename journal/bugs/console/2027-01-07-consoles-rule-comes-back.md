# A rule from the console came back after its retraction

**Found by** the independent check of the clients, made by a model.

**How it showed.** A node was paused as a rule was applied on its page. The rule was applied again on another node, and retracted. When the first node resumed, it created the rule anew, and 200 clicks were void again.

**Cause.** The commands send an `Idempotency-Key`, and the console didn't. Without one, the same terms find no rule that was retracted.

**Fix.** The console numbers its keys from 0, and the node joins a key with the token and the terms. If the answer is a rule that had already ended, the console takes the next key. So all tries share a key until their rule has ended,
and a rule can still be applied again on purpose.

A random key for each form would not reach another node's page. A first fix counted the token's ended rules over the same times. The independent check of the fixes, made by a model, retracted another such rule between two tries, and their keys differed.
Counting only rules with equal terms would need the console to compare them just as the node does.

**Cost.** One more request, and audit entry, for each time that the same rule has ended before.

**Tests.** `ConsoleTruthTest.aLateTryBringsNoRetractedRuleBack` and `aLateTryFindsItsRuleThoughAnotherWasRetractedMeanwhile`.
