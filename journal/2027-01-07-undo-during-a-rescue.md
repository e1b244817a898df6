# An undo misses a rescued void that is on its way to the log

**Open. No fix has been tried yet.**

**Found by** a reading of the fix for [a void that was stored behind its undo](2027-01-07-void-stored-behind-its-undo.md), made by a model. It has been shown only in a unit test.

**How it shows.** A returning node rescues a void. While the leader looks up the void's click, a `retract_if_found` with its key finds no void, and says so. The void is then stored, and the click is not billed.
A repeat of that retraction is answered `unmatched`, by reading; a plain one withdraws the void.

**Cause.** `RescuedWrites` looks for a noted miss before it hands the void to the leader, and nothing looks again. The lookup is usually short, but can take minutes for thousands of old voids.

**Why it is not a few lines.** `VerdictScreen` could look again after the lookup, but `StoreVerdicts` says neither that a void is rescued nor which stamp it had. `onlyIfNew` won't do, since rules set it too, and a committed void lacks it.
A miss could also still come between the screen and the entry.

**Test.** `RescuedVoidRaceTest.anUndoDuringTheVoidsLookupStopsIt`, marked `@KnownIssue`. Its neighbour shows that the same undo stops the void if it comes before the lookup.
