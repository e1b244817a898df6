# A rule's range split a burst

**Found by** the independent check of clocks, made by a model (K64).

**How it showed.** Two rules with a limit of 6 met at second 30, and both missed a burst of 10.

**Cause.** Bursts were counted with the rule's own filter. "The last hour" nearly always ends within a minute.

**Fix.** A rule counts whole minutes (`RuleTerms.counted`), and voids only what is in its range. It is `done` 24 h after the end of its last minute, since a late click
outside the range can take a burst past the limit.

**What lost.** Rounding the range itself would void clicks that nobody asked for.

**The simulation had the same mistake.** `FraudRulesTest` works out each rule's clicks by itself, and cut the range before it counted, so 25 of its 60 runs failed with the
fix. Its model now counts first. Its seeds, workload and comparison are unchanged.

**Left.** A rule that watches across the upgrade doesn't go back for a border minute that it had already passed.

**Test.** `RuleLifeTest.rulesThatMeetWithinAMinuteEachCountAllOfItAndVoidTheirOwnPart`.
