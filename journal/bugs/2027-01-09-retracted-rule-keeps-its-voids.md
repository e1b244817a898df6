# A retracted rule keeps its voids after lost history (open)

**Found by** the independent check of the core in 0.4.1, made by a model. The page of [K123](2027-01-09-k123-done-rule-lost-its-voids.md) had suspected it from the code.

**The promise.** Retracting a rule withdraws all its voids (`docs/fraud.md`). After lost history the manual says "retract again" (`docs/set-aside.md`). The loss itself is beyond the promises.

**How it showed.** Four nodes had three replicas. A rule voided 400 clicks, and was retracted while one node was away. Two disks were then lost, and the cluster went on without them.
One click shard lost its withdrawals, and the control shard lost nothing. `set-aside resend` had nothing to send, and retracting again answered 200 and did nothing.
The day was sealed with 302 of the 400 clicks, while the rule said `retracted` and `status` was healthy. That happened in both runs. The control, with no node away, billed all 400.

**The cause.** `DoneRules.hasEndedWithVoids` takes only rules that are `done`. `RuleRunner.retract` ends with the marks of the last pass that voided, which lie before the withdrawals.
And `RuleTable.retract` returns a rule that is retracted as it is.

**A suggested fix,** not tried. End a retraction with marks that follow its last withdrawal. If `DoneRules` finds them gone, it can log `Adopted`, which already begins a retraction anew from the start of the logs.

**The test** is `known-issues/promises/retracted_rule_keeps_its_voids.py`.
