# An undo missed a rescued void that was on its way to the log

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** a reading of the fix for [a void that was stored behind its undo](../voids/2027-01-07-void-stored-behind-its-undo.md), made by a model. It has been shown only in unit tests.

**How it showed.** A returning node rescues a void. While the leader looks up the void's click, a `retract_if_found` with its key finds no void, and says so. The void is then stored, and the click is not billed.

**Cause.** `RescuedWrites` looked for a noted miss before it handed the void to the leader, and nothing looked again.

**Fix.** `VerdictScreen` looks again after the lookup. That alone leaves two gaps, since a screen sees only what has been applied: the miss may be on its way to the log when the void is screened, or the void when the undo is.
So `RescueTurns` lets only one of the two kinds be between its screen and the log. The undo then either finds the void, or leaves a miss that stops it. No format changed, since the test for a miss is handed over inside the leader.

**Cost.** A `retract_if_found` waits for the entry of a rescued lot that has been screened, but not for its lookup, unless the stamp has moved by over an hour and that is repeated. Clicks and other verdicts don't wait.

**Tests.** In `RescuedVoidRaceTest`: `anUndoDuringTheVoidsLookupStopsIt`, `aMissThatIsOnItsWayToTheLogStopsIt` and `anUndoFindsTheVoidThatWaitsForItsEntry`.
