# `void` voided a row whose `status` was `retracted`

**Found by** the independent check of clients and files, made by a model.

**The promise.** `files.md`: `void` refuses a row with a value that the API would refuse in a verdict.

**How it showed.** Five rows with a `status` of `retracted`, `reinstated`, `undo`, `False Positive` and `not_fraud` all voided their clicks, as CSV and as JSON, with exit code 0. The API refused them, and so did `void` if the column was called `state`.

**Cause.** `void` reads `status` to spot a listing's duplicates. So the column was no stray, and nothing judged its value.

**Fix.** `VerdictFiles.refuseStrays` judges it with the strays. The other column that is read for such a purpose, `received_at`, holds only times.

**Test.** `MoneyColumnsTest.aStatusThatSaysNoVoidRefusesTheRow` failed without the fix. On a real node, the check's script had ten clicks voided before the fix, and none after.
