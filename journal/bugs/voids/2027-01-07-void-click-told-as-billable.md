# Just after its 62nd day, a voided click was told as not void

**Found by** the independent check of billing, made by a model (K55).

**Cause.** An id's verdicts expire 62 days after their last write, to the millisecond. Its click goes with its whole segment, up to ten minutes later. The story
tested the age only if it found no click.

**Fix.** A click that was stamped over 62 days ago gets the 404 that names the export, found or not. No verdict on it was written before it.

**Test.** `OldStoriesTest.aClickIsToldAsVoidForAsLongAsItIsToldAtAll`.
