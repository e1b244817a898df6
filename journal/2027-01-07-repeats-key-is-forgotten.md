# A repeat with the same `Idempotency-Key` brings a retracted rule back

**Found by** the independent checks of the clients and of the core, each made by a model. Make a rule with key A, post the same terms with key B, which gives that rule, and
retract it. Key B again makes a new rule, and the honest clicks are void again. That takes no fault. With `void --apply` it showed when the command was run a second time
behind a proxy, and one of its tries lay in a paused node until after the retraction.

**Cause.** `RuleTable.create` stores a key only with the rule that it makes. A request that is answered with an existing rule, for its terms and token, leaves no trace of its key.

**Open.** It was found too late for a fix to be checked; none has failed. The rule must remember those keys too. That is new state in the control shard's checkpoint, so it needs
a new entry of format version 2. Until then, look at `rules list` after a retraction, and retract a rule that has come back.

**Test.** `RuleLifeTest.aKeyThatWasAnsweredWithAnExistingRuleDoesNotBringItBack`, marked `@KnownIssue`.
