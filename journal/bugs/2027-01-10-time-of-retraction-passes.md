# A void with a time under `retracted_at` voided its click

**Found by** the work on [scores of zero](2027-01-10-score-of-zero-refuses-a-void.md).

**The promise.** `api.md`: a void is `invalid` if an unknown field's value says that it is none.

**How it shows.** A vendor's export keeps its withdrawn findings, and marks them with a time. Under `retracted` that is refused. Under `retracted_at` it passes for a note, and the click is voided in silence.
So does a time of over 24 characters under `retracted`, such as Python's with microseconds. 0.4.0 reads no such value, and voids them all.

**Cause.** `StrayValue.ofNumber` looks the whole name up, and knows no `retracted_at`. `StrayValue.of` takes any value of over 24 characters for a note.

**Fix.** An ISO date or an epoch time under `retracted`, `retracted_at`, `Retraction Date` and the like refuses the void, whatever its length. An empty value and the times that stand for none still pass.
The rule is narrow on purpose, since each wider one has refused sound voids. So a date such as `05.01.2027` still passes under any name but `retracted`, and so does a time under a name such as `withdrawn_at`.

**Tests.** Four cases of `StrayValueTest.whatSaysNoVoidRefusesAVoidAndNoRetraction` failed without the fix. On a real node, two such voids through the API and one from a file were refused, and one with a null was taken.
