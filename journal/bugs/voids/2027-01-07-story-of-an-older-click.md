# The story of a reused id was about an older click

**Found by** the independent check of billing, made by a model (K54).

**How it showed.** An id was a voided click of one advertiser, and two days later a billed click of another. Asked with no time after two more days, the story said `void`.

**Cause.** Once the latest click had left the horizon, the story fell back to the clicks that verdicts name, though the attempts that it listed showed a later one.

**Fix.** From whichever click it finds, it goes on to the last attempt that was counted. If there are over 20,000 attempts on the way, it asks for the time.

**Cost.** Such a story reads the id's attempts twice.

**Test.** `OldStoriesTest.withNoTimeTheStoryOfAReusedIdIsThatOfItsLatestClick`, over random histories.
