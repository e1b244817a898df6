# A rule counts voids that came too late for their clicks (open)

**Found by** the independent check of the fixes, made by a model. After a leap of five days, rules over clicks of 58 days before reported 20,040 voided clicks, and the ledger had 40. The bills follow the counting rules. Only the rules' own figures are too high, by one step's clicks.

**Cause.** A rule counts a step's clicks when it logs their voids, and sends those later. By then the clicks may be out of a void's reach.

**Why it stays.** No fix was tried. The logged voids carry no cost, and a void that is sent again is answered as a duplicate, whatever it did. So an exact figure needs a new format or a second lookup.

**Test.** `RuleLifeTest.aRuleCountsNoVoidThatCameTooLateForItsClick` is expected to fail. `aRuleThatResumesDaysLaterVoidsWhatIsStillInReach` pins today's figure, and must change with a fix.
