# A charge was entered as a credit if its direction's column had another name (open)

**Found by** the independent check of users' tools, made by a model, from an earlier check's lead. It is what [the fix of K104](2027-01-09-k104-charge-entered-as-credit.md) left.

**The promise.** `files.md`: other columns are ignored "unless they may change the money". `credits.md`: `type`, `direction`, `sign`, `is_debit` "and the like" make a credit `invalid`.

**How it showed.** A charge of 25 USD, with a positive amount and its direction beside it, lowered the bill by 25 USD. `credits send --apply` exited with 0, and the API answered 200.
That held in two runs for each of ten columns: `DC`, `D/C`, `+/-`, `side`, `Dr/Cr Indicator`, `Posting Type`, `adjustment_type`, `debit_flag`, `CdtDbtInd` and `action`. Under `Dr/Cr` both refuse the row.

**Cause.** `StrayField.DIRECTION` must match a whole name, and knows few. All else is a note, even with the value `debit`. A name with no letters is always a note.

**The same mistake elsewhere.** Each was run once, and exited with 0.

| command | column and value | what happened |
|---|---|---|
| `void`, and the API | `action_type` or `operation` of `retract`; `retract` of `true`; `is_fraud` of `false`; `verdict` of `valid` | The click was voided. The API's items also had `action` of `void` |
| `void`, and the API | `%` of `50`; `$` of `0.10` | The whole cost was credited, though `percent` and `amount` are refused |
| `import`, and the API | `currency_code`, `Cost Currency` or `ccy` of `JPY`; for the API and the Kafka sink also `Currency` | The cost was billed in USD, though `currency` is refused |
| `credits send`, as a preview | `ccy` of `JPY`; `reversal` of `true` | It would credit the amount in USD |

**A fix to try.** Match a direction's words anywhere in a name, and refuse a name with no letters. Judge a note by its value too: `debit`, `DR`, `D`, `charge` or `-` beside a positive amount, and `retract` beside a void.

**Test.** None yet. The script is `known-issues/operator/charge_marked_otherwise.py` in the system tests' resources.
