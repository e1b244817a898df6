# A charge that is marked as retracted is billed

**Found by** [the independent check of commands and connectors](../../measurements/check-of-commands-and-connectors.md), made by a model.

**The promise.** `files.md`: anything that could mean two things is refused. `credits.md` promises less, only that a value which contradicts the sign is.

**How it showed.** Rows with a negative amount had a time under `retracted_at`, `true` under `retracted`, or `retracted` under `status`.
The API and `credits send` entered all of them, and the command exited with 0, in two runs of two on a real node. With positive amounts all were refused.

**Cause.** `StrayValue.contradicts` holds such a mark only against a credit, since a charge may be what retracts a credit. But the mark may as well say that the charge itself was withdrawn.

**Fix.** `retracted`, as a value, a flag or a time, describes the row itself, and is refused beside either sign. `undo` and `retraction` still pass beside a charge, since they say what it does to a credit.

**Test.** `StrayValueTest.aRetractedRowIsRefusedBesideEitherSign` failed without the fix, and `aChargeMayTakeACreditBack` holds the other side. On a real node, six of six charges were entered before, and none after.
