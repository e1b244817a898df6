# The console could not retract a recent void of a click over 62 days old

**Found by** the independent check of the clients, made by a model, as a lead.

**How it showed.** A click was voided on its fourth day. On day 63 its page said only "Not found", though the void could be retracted for another day.

**Cause.** The page took the verdicts from the click's story, which ends after 62 days. [The command had the same fault](../voids/2027-01-07-retraction-of-an-old-click.md).

**Fix.** Where there is no story, the page lists the id's verdicts from `GET /v1/verdicts`. It offers to retract a void whose click is within 12 h of the time given, or any if none is given. The dialog names that click.

**Left.** That route answers only once an upgrade from format version 1 is finished. A void that waited in release 0.2.0 names no click, so it has no button.

**Test.** `ConsoleTruthTest.aRecentVoidIsRetractedThoughItsClickIsPastItsStory`.
