# After a fork, the rescued voids of a retracted rule stand (open)

**Found by** the independent check of the fixes, made by a model.

**How it shows.** A rule voids 200 clicks in the history that loses a [fork](../docs/internals/forks.md), and is retracted in the one that wins. The holder returns, and stores the clicks and their voids again.
The rule says `retracted`, and retracting it again does nothing. 200 of 400 clicks are billed.

**Cause.** `ClickSalvage` rescues a rule's voids like any others. `RuleRunner` withdraws voids only up to where the logs ended at the retraction, and is then done for good.
Making a rule of the losing history again in order to retract it doesn't help either: the rescued voids lie before the position from which it looks.

**Not fixed.** No fix has been tried.

**Test.** `SalvageTest.theRescuedVoidsOfARetractedRuleDoNotStand`, expected to fail.
