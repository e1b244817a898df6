# After a fork, the rescued voids of a retracted rule stood

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** the independent check of the fixes, made by a model.

**How it shows.** A rule voids 200 clicks in the history that loses a [fork](../../../docs/internals/forks.md), and is retracted in the one that wins. The holder returns, and stores the clicks and their voids again.
The rule says `retracted`, and retracting it again does nothing. 200 of 400 clicks are billed.

**Cause.** `ClickSalvage` rescues a rule's voids like any others. `RuleRunner` withdraws voids only up to where the logs ended at the retraction, and is then done for good.
Making a rule of the losing history again in order to retract it doesn't help either: the rescued voids lie before the position from which it looks.

The same happened to a rule that was retracted only after the rescue. And the number of a lost rule goes to the next one, so its rescued retractions cancelled that rule's voids.

**Fix.** `RuleRescue` first asks the control shard for each rule in a lot. It keeps a verdict only if that rule was created before the verdict's first stamp, and has its reasons. Once the voids are stored,
`rules.log.adopted` makes the rule look for its voids from the start of the logs, and sends a retracted rule back to `retracting`. That comes last, so a retraction at any moment covers them.

**What lost.** Rescuing no voids of rules, since a rule finds rescued clicks itself: it doesn't go back over clicks that it has passed. Keeping a lost rule's voids under other ids: no rule could withdraw them.
Creating the lost rule again: the operator may have made and retracted it since.

**Cost.** The voids of a rule that only the losing history had are left out, so its clicks are billed until the rule is created again. The mend gives their number. A rescue of a rule's verdicts waits for the control shard.

**Tests.** In `SalvageTest`: `theRescuedVoidsOfARetractedRuleDoNotStand`, `rescuedVoidsStandUntilTheirRuleIsRetracted`, `aLostRuleLeavesNoVoidThatNothingCouldWithdraw` and `theRetractionsOfALostRuleDoNotBindTheRuleThatGetsItsNumber`.
