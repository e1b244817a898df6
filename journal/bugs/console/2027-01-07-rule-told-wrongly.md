# The console misstated what a rule voids

**Found by** the independent check of the clients, made by a model.

**How it showed.** A rule for the empty source was shown as "Clicks of advertiser 17", as if it took them all. One from 12:00:30 to 12:00:50 was shown as "12:00 to 12:00".
An analyst picks the rule to retract by those words. The rules themselves were right.

**Cause.** The page tested the source for truth, and an empty text is false in JavaScript. It printed times to the minute, as its own form makes them; the API takes milliseconds.

**Fix.** An empty source is named, and a rule's times have as many digits as they need. A rule for the empty source stays allowed, since senders do send one, and it narrows a rule and never widens it.

**Test.** `ConsoleTruthTest.aRuleIsToldWithItsEmptySourceAndItsSeconds`, seen failing. No cost.
