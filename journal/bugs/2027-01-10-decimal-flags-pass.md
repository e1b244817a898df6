# A flag that was written 1.0 or 0.0 passed for a note (open)

**Found by** the independent check of the README and users' files, made by a model, from an earlier check's lead. It is what [judging unknown fields by their values](2027-01-09-charge-marked-otherwise.md) left.

**The promise.** `api.md`: a void is `invalid` if a field's value says that it is none, as `"is_fraud": false` does. `files.md`: other columns are ignored "unless they may change the money", and `1250000.0` is a number.

**How it showed.** pandas 3.0.6 saves a column of 1 and 0 as `1.0` and `0.0` once one of its cells is empty, in CSV and in JSON.

| sent by a file and through the API | as `1` or `0` | as `1.0` or `0.0` |
|---|---|---|
| A void with `is_fraud` unset, or `retract` or `false_positive` set | Refused | The cleared click is voided |
| A charge of 25 USD with a positive amount, and `debit_flag` set | Refused | It is entered as a credit |

The commands exit with 0, and the API answers 200. That held in two runs, and on 0.4.0, which judged no values. `reversal` and `negative` pass likewise in a preview. `is_debit` and `is_charge` are refused by their names.

**Cause.** `StrayValue.word` drops the point, so the flag reads `10` or `00`, which is neither yes nor no.

**A fix to try.** Take off a fraction of zeros, after a point or a comma, before the value is looked up.

**The same mistake elsewhere.** Each was run once.

- `is_fraud` of `FALSCH` or `FAUX`, as a spreadsheet in German or French writes it, and `retract` of `-1` void the click too.
- `import` bills a row in USD whose `ccy` or `Cost Currency` is `€` or `Euro`.
- By `--dry-run`, a `verdict_id` of `311.0` and a `source` of `88.0` are sent as they are, though such a click id is refused. They are then another void and another publisher than `311` and `88`.

**Test.** None yet. The script is `known-issues/operator/decimal_flags_pass.py` in the system tests' resources. It passes with `--control`.
