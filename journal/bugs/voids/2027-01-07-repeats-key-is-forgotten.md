# A repeat with the same `Idempotency-Key` brings a retracted rule back

**Found by** the independent checks of the clients and of the core, each made by a model. Make a rule with key A, post the same terms with key B, which gives that rule, and
retract it. Key B again makes a new rule, and the honest clicks are void again. That takes no fault. With `void --apply` it showed when the command was run a second time
behind a proxy, and one of its tries lay in a paused node until after the retraction.

**Cause.** `RuleTable.create` stores a key only with the rule that it makes. A request that is answered with an existing rule, for its terms and token, leaves no trace of its key.

Two leads of the same kind proved true in tests. A request that was refused, for too many rules or a `to` too far ahead, made its rule when a late try came after that had passed. And a repeat got 400 once its
`from` was over 59 days back, though the first try had made the rule.

**Fix.** From format version 2 a request is logged as `rules.log.requested`. Applying it looks for the key and the terms first, and checks the reach only then. `AnsweredKeys` keeps the last 10,000 keys that made no rule,
in the checkpoint: with the rule that they were given, or as refused. A refused key never makes a rule, so the console takes its next key. Before `upgrade finish`, only the 400 is mended, for the key that made the rule.

**Cost.** A caller that was refused must ask again under a new key. A request that is out of reach is logged. The keys take under 1 MB of a checkpoint.

**Tests.** In `RuleLifeTest`, each failing without the fix: `aKeyThatWasAnsweredWithAnExistingRuleDoesNotBringItBack`, `aLateTryOfARefusedRequestMakesNoRule` and `aRepeatGetsItsRuleThoughItsStartIsNowOutOfReach`.
Also `ConsoleTruthTest.aRuleThatWasRefusedCanBeAppliedOnceThereIsRoom`. `norInFormatVersion1` is the expected failure before `upgrade finish`.
