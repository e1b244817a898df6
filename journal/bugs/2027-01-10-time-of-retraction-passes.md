# A void with a time under `retracted_at` voids its click (open)

**Found by** the work on [scores of zero](2027-01-10-score-of-zero-refuses-a-void.md). It is shown in a unit test, and was not run on real nodes for this page.

**The promise.** `api.md`: a void is `invalid` if an unknown field's value says that it is none.

**How it shows.** A vendor's export keeps its withdrawn findings, and marks them with a time. Under `retracted` that is refused. Under `retracted_at` it passes for a note, and the click is voided in silence.
So does a time of over 24 characters under `retracted`, such as Python's with microseconds. 0.4.0 reads no such value, and voids them all.

**Cause.** `StrayValue.ofNumber` looks the whole name up, and knows no `retracted_at`. `StrayValue.of` takes any value of over 24 characters for a note.

**No fix was tried.**

**Test.** `StrayValueTest.aVoidWithATimeOfRetractionIsRefused` is expected to fail.
