# `void` by rule hung at a silent node, and its request came back later

**Found by** the independent check of the clients, made by a model. With one node of three paused, a third of the runs failed after 130 s. And when that node resumed, it made the rule
again, though the analyst had retracted it meanwhile.

**Cause.** `void` and `export` raised `stallTimeout` to their whole timeout. And a request to make a rule got its key on the node, so a late try was a new request.

**Fix.** Both use the usual `stallTimeout`, which no longer harms a long answer, and a preview may be repeated. Failing over alone would have left such late tries behind by
itself, so two things came with it. Every `POST` but a batch follows a health check, so it is not sent to a node that is paused already. And all tries of one call have one
`Idempotency-Key`, from which the rule's key is made. The log has always had that key, so no format changes, and old nodes ignore the header.

**Left.** A node that pauses between the check and the request still runs it late. That makes a second rule only if no other try of that call made the first, and the
user's own second call has been retracted since.

**Tests.** `RuleCommandsTest.aRuleIsPreviewedAndMadeThoughNodesAreSilent` and `aLateTryOfARequestDoesNotBringItsRuleBack`, and `ProxyAnswersTest.everyTryOfAPostHasOneKeyAndTheNextPostAnother`.
