# A rule on a source that keeps sending never caught up

**Found by** the independent check of the core, made by a model.

**How it showed.** At 1,500 matching clicks a second a rule stayed `applying` with no `checked_through`, and `void --apply` never ended. The voids kept up.

**Cause.** A pass counted as checked only in a step that found nothing. The step after a pass's last find begins the next pass, which finds clicks again.

**Fix.** A step runs only once the earlier voids are stored. So as soon as a pass has begun, the rule is checked through the end of the one before.

**Test.** `RuleLifeTest.aRuleCatchesUpThoughItsSourceKeepsSending`.
