# The audit line of a retraction didn't name the rule

**Found by** an independent check, made by a model, as a lead.

**How it showed.** The line was `POST /v1/rules/{rule}/retract by admin answered 200`, for any rule.

**Cause.** A change's line holds only what its handler notes, and this handler noted nothing.

**Fix.** It notes the rule's number before it asks the control shard, so a try with an unknown outcome names it too.

**Test.** `TokenContractTest.theAuditLogNamesTheRuleThatATokenRetracted`.
