# A rule from the console came back after its retraction

**Found by** the independent check of the clients, made by a model.

**How it showed.** A node was paused as a rule was applied on its page. The rule was applied again on another node, and retracted. When the first node resumed, it created the rule anew, and 200 clicks were void again.

**Cause.** The commands send an `Idempotency-Key`, and the console didn't. Without one, the same terms find no rule that was retracted.

**Fix.** The key is the number of the token's rules over the same times that have failed or were retracted. The node joins it with the token and the terms. So all tries share it until their rule has ended, and a rule can
still be applied again on purpose.

A random key for each form would not reach another node's page. Counting only rules with equal terms would need the console to compare them just as the node does, or a retracted rule could never be applied again.

**Left.** If the same token's other rule over the very same times ends between two tries, their keys differ.

**Test.** `ConsoleTruthTest.aLateTryBringsNoRetractedRuleBack`.
