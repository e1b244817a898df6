# A score over 0.5 voided a click that its row called no fraud

**Found by** the independent check of the console, scores and currencies, made by a model. It came with [the fix for scores of zero](../voids/2027-01-10-score-of-zero-refuses-a-void.md), 9b72347e.

**The promise.** `api.md`: a void is `invalid` if a field's value says that it is none, as `"is_fraud": false` does.

**How it showed.** A vendor's report has a score and its own decision, whose threshold is above 0.5. The API and `void` take the cleared rows, with status 200 and exit code 0.

| notes | result |
|---|---|
| `"is_fraud": false, "fraud": 0.62`, where both speak of one fault | Void |
| `"is_fraud": false, "bot": 0.62`, also as CSV | Void |
| `"human": true, "bot": 99`, on a scale whose top means human | Void |
| The same with 0.42 or 42 | Refused |

0.4.0 voids them too, since it reads no such value. By the code, the commit before 9b72347e refuses them.

**Cause.** `StrayValue.ofNumber` lets a high score convict so that `0.0` beside it isn't taken for a flag. But `contradictsAVoid` lets that outweigh every partial acquittal, also `false` and `no`, which can't be scores.

**Fix,** in 721f80dd. A high score outweighs only a zero under a fault's bare name, such as `"ivt": 0.0`, which may be a score too.

**What is left.** `"fraud": 0, "bot": 0.62` still voids, as the manual says. `"fraud": 0.97, "ivt": false` is refused, aloud.

**Tests.** Four cases in `StrayValueTest`. The check's script voided 4 of 4 cleared clicks, and none with low scores. It passed with the fix, and is deleted.
