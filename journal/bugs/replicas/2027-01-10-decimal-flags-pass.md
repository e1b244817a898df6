# A flag that was written 1.0 or 0.0 passed for a note

**Found by** the independent check of the README and users' files, made by a model, from an earlier check's lead. It is what [judging unknown fields by their values](2027-01-09-charge-marked-otherwise.md) left.

**The promise.** `api.md`: a void is `invalid` if a field's value says that it is none, as `"is_fraud": false` does. `files.md`: other columns are ignored "unless they may change the money", and `1250000.0` is a number.

**How it showed.** pandas 3.0.6 saves a column of 1 and 0 as `1.0` and `0.0` once one of its cells is empty, in CSV and in JSON.

| sent by a file and through the API | as `1` or `0` | as `1.0` or `0.0` |
|---|---|---|
| A void with `is_fraud` unset, or `retract` or `false_positive` set | Refused | The cleared click is voided |
| A charge of 25 USD with a positive amount, and `debit_flag` set | Refused | It is entered as a credit |

The commands exit with 0, and the API answers 200. That held in two runs, and on 0.4.0, which judged no values. `reversal` and `negative` pass likewise in a preview. `is_debit` and `is_charge` are refused by their names.

**Cause.** `StrayValue.word` drops the point, so the flag reads `10` or `00`, which is neither yes nor no.

**Fix.** A 1 or 0 with only zeros after a point or comma is that flag. That first [refused sound voids](../voids/2027-01-10-score-of-zero-refuses-a-void.md).

**The same mistake elsewhere.** Each was run once.

| what | now |
|---|---|
| `is_fraud` of `FALSCH` or `FAUX`, as a spreadsheet in German or French writes it, and `retract` of `-1` voided the click too | Those words are flags, and any other number or date under a name such as `retract` refuses a void |
| `import` bills a row in USD whose `ccy` or `Cost Currency` is `€` or `Euro` | [Still so](2027-01-10-currency-code-billed-as-own.md) |
| By `--dry-run`, a `verdict_id` of `311.0` and a `source` of `88.0` are sent as they are, though such a click id is refused. They are then another void and another publisher than `311` and `88` | Not changed. Both are text, and a file that 0.4.0 sent must keep its verdict ids to be retracted |

**Tests.** Cases of `StrayValueTest.whatSaysNoVoidRefusesAVoidAndNoRetraction` and `MoneyColumnsTest.aRowThatSaysItIsNoVoidIsNotVoided`, seen failing without the fix. The check's script passed, also with `--control`, and is deleted.
