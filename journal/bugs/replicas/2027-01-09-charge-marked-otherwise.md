# A charge was entered as a credit if its direction's column had another name

**Found by** the independent check of users' tools, made by a model, from an earlier check's lead. It is what [the fix of K104](../clients/2027-01-09-k104-charge-entered-as-credit.md) left.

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

**Fix.** `StrayValue` judges an unknown field by its value, in the API's readers and in the commands. A direction has any number of names but few values, and only one that contradicts the item is refused.
A file's currency code is sent as its `currency`, for the cluster to judge. [The decision](../../decisions/no-field-is-dropped.md#values) has the options.

That left a click's `currency_code` in the API and the Kafka sink, which was [fixed later](2027-01-10-currency-code-billed-as-own.md).

**Tests.** `StrayValueTest`, for both parsers, and new cases in `MoneyColumnsTest`. Those that expect a refusal or a currency failed before. The check's script passes, also with `--control`, and so did `import` and `void` on a running cluster.

## Ledgers' codes

The words were English, so `S` for *Soll* under `S/H`, or a posting key of `40`, still passed.

| rule | result |
|---|---|
| Take `S` for a charge under any name, as `D` is | Refuses `size: S`, and `aprobado: S`, which is Spanish for yes. [The last such widening](../voids/2027-01-10-sound-voids-refused.md) refused sound input |
| Refuse every value of one letter, or every unknown field | Complete, but refuses `priority: H`, or the `ticket_id` that the manual allows |
| Refuse the name `S/H`, as `Dr/Cr` is | Also refuses the rows whose sign is right |
| **Read a code under a name for the two sides, and refuse what is not understood there** | Chosen. It is in `LedgerSides` |

Only the last was built. A name counts if it joins a known pair in either order, as `Soll/Haben-Kennzeichen`, `SHKZG` and `Af Bij` do, or is that of a posting key. An unknown pair of abbreviations counts too if the value is one of them,
as `T` under `T/K` is, which needs no list of languages. `Y/N` and the like are exempt. Whole words such as `Soll` and `débito` count under any name, and so does a number in a column `Soll` or `Dr`.
The pairs come from a model's knowledge of ledgers, and were not tried on real exports.

**Cost.** A credit with a posting key is refused even if its sign is right, and so is a note such as `EU` under `US/EU`. The error names the field.

**Tests.** New cases of `StrayValueTest` and `MoneyColumnsTest`. Those that expect a refusal were seen failing without the fix, and `whatOnlyLooksLikeALedgersCodePasses` holds the other side.
On a real node, the API and `credits send --apply` refused `S` beside a positive amount, and took it beside a negative one. 0.4.0 entered it as a credit.

**Still open.** A code under a name that says nothing, such as `S` under `Buchungsart`, has the same form as a note. `StrayValueTest.aChargeThatOnlyACodeUnderAnUnknownNameMarksIsRefused` is expected to fail.

No rule can tell it. `"Buchungsart": "S"` must be refused, and `"Größe": "S"` and `"aprobado": "S"` must pass. They differ only in a name that the product doesn't know, so any rule that reads no meaning into names treats all three alike.
Adding this name to a list would turn the test green and leave the next name. Refusing every unknown field would end the bug, and break the promise that a credit may carry notes.
