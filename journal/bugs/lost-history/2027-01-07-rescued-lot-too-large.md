# Rescued verdicts with long reasons blocked all later rescues

**Found by** the independent check of the fixes, made by a model.

**How it showed.** The losing history of a fork had 9,000 voids with reasons of 800 Japanese characters, and then 500 clicks. None was stored again, and nothing said so.

**Cause.** Lots were cut at 4,000 rows, and one passed the 16 MiB of a log entry. Lots are sent in order, and a refusal is tried again for ever.

**Fix.** A lot also ends at 4 MiB of verdicts.

**Test.** `RescuedLotsTest.verdictsWithLongReasonsFitALogEntry`.
