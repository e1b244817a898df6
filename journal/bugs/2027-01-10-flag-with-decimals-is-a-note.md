# A flag that was written `1.0` or `0.0` was taken for a note

**Found by** [the independent check of the last fixes](../measurements/check-of-the-last-fixes.md) as a lead, and shown by that of the latest changes for users. Models made both.

**How it showed.** pandas saves a column of flags that has a gap as `1.0` and `0.0`. With `retract` of `1.0` or `is_fraud` of `0.0` the click was voided, and with `debit_flag` of `1.0` a charge was entered as a credit.
With `1` and `0` all were refused. 0.4.0 takes them all.

**Cause.** `StrayValue.word` drops the point, so `1.0` was the word `10`.

**Fix.** A 1 or 0 with only zeros after a point or comma is that flag. The same mistake had other forms. Any other number or date under a name such as `retract` or `retracted` now refuses a void, so `-1` does.
The German, French and Spanish spreadsheets' words for true and false, such as `WAHR`, are flags too.

**Cost.** A score of exactly `0.0` under `fraud` or `ivt`, or `1.0` under `human`, now refuses a void, as `0` and `1` did. A score can't be told from a flag there, and the refusal is loud.

**Tests.** Cases of `StrayValueTest.whatSaysNoVoidRefusesAVoidAndNoRetraction` and `MoneyColumnsTest.aRowThatSaysItIsNoVoidIsNotVoided`, seen failing without the fix. On a real node the API refused all three, and `void` the first.
