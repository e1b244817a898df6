# A rule that was done lost its voids, and still claimed them

**Found by** the independent check of disks and lost history in 0.4.0 (K123).

**How it showed.** Of four nodes, two lost their disks, and one survivor was behind. A click shard lost history, and the control shard did not.
A rule went on showing 400 voided clicks while 102 of them were billed. Repeating it returned the old rule.

**Cause.** Only a running rule compared its marks with the click shards. Also, a rule could end with the pass in which it had found its clicks, so its last marks lay before its voids.

**Fix.** A rule now ends only with a pass that began after its last void was stored. On the control leader, `DoneRules` compares each such rule's marks once, and then watches the ends of the logs every 5 s.
A rule whose rows are gone starts over, one rule at a time. That takes the entry which a running rule uses, so no format changes.

**Not chosen,** and not built. A check before each seal leaves the dashboards wrong for a day. A check on a node's report of lost history misses a false word whose witness never returns.

**Cost.** Three small requests to each click shard every 5 s, and one mark for each rule after an election.

**What is left.** The marks don't cover voids that a review gives after the rule is done. That follows from the code, and was not run. Lost withdrawals have [their own page](../voids/2027-01-09-retracted-rule-keeps-its-voids.md).

**Test.** `RuleAfterForkTest.aRuleThatIsDoneGetsItsLostVoidsBack`, with and without a new leader.
