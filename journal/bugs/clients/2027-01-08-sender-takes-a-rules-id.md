# A sender's verdict took the id of a rule's void

**Found by** the independent check of the clients, made by a model.

**How it showed.** A file with event times was voided with `--verdict-id rule-2`, and retracted. Rule 2 later reported 20 clicks voided, and the day sealed with all 20 billed.

**Cause.** The stem and the row's time make `rule-2-<time>`, which is the rule's own id. The key was retracted for good, so the rule's void had no effect. A plain `retract` that came ahead of the rule did the same.

**Fix.** The gateway answers a void with an id of that form as `invalid`. The shard's leader answers a sender's retraction of that form with `no_void`, and stores nothing, unless the key is held. So one void of a rule can still be retracted, as can a sender's that was stored earlier. Neither refusal is archived, so no rule of counting and no format changes. Rescued retractions are kept as before.

**What lost.** Another id for rules would void again what a running rule had voided before the upgrade. Turning `retract` into `retract_if_found` notes a miss, after which the rule's void could not be retracted.

**Cost.** Such a retraction waits for a read barrier. A repeat of a sender's earlier void with such an id is `invalid`, not `duplicate`, though the void stands. Keys that were taken earlier, or through a node of the last release, stay taken for their 62 days.

**Test.** `RuleCommandsTest.aSenderCannotTakeTheVerdictIdOfARule` and `VerdictRequestsTest.aRulesVoidIsRetractedOnlyOnceItIsThere` failed without the fix. In the check's script the three files are now refused, and each rule voids its 20 clicks. The script still exits with 1: it expects the refused file's voids to stand, and its last step, `--verdict-id rule-3 --retract`, named rule 3's own voids and withdrew them, which [was fixed later](../voids/2027-01-08-stem-withdraws-a-rules-voids.md).

`RuleLifeTest.aRuleVoidsAClickThoughASenderOnceTookAndRetractedItsVerdictId` shows a key that was taken earlier, and is expected to fail.
