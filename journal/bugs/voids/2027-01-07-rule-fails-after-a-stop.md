# A rule that reached 59 days back failed after a long stop

**Found by** a reading of the code, made by a model, and shown by the new test. A rule stood still in the middle of a pass. After five days it failed, and left even its youngest clicks
billed. After two it counted clicks as voided that no void could reach any more.

**Cause.** A pass cut its range to the reach of a void as of its own beginning. A click shard refuses a search past 62 days as invalid, which ends a rule.

**Fix.** Each step cuts the range as of now. That costs a step one more small request to each shard.

**Left.** The voids of the one step that was logged before the stop are counted, even if they come too late. They are reported as unmatched.

**Test.** `RuleLifeTest.aRuleThatResumesDaysLaterVoidsWhatIsStillInReach`.
