# A charge was entered as a credit if its direction's column had another name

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

**Fix.** `StrayValue` judges an unknown field by its value, in the API's readers and in the commands. A direction has any number of names but few values, and only one that contradicts the item is refused.
A file's currency code is sent as its `currency`, for the cluster to judge. [The decision](../decisions/no-field-is-dropped.md#values) has the options.

**Not changed.** The API and the Kafka sink still ignore a click's `currency_code`. A sender that converts its costs and keeps the bid's currency beside them sends the very same bytes, and 0.4.0's manual
lets it. Refusing those would lose its clicks, in silence behind a shipper. A command refuses aloud, and the file is still there.

**Limit.** The words are English, with the codes of ledgers. `S` for *Soll*, or a posting key of `40`, still passes. The known issues name this and the click's `currency_code`.

**Tests.** `StrayValueTest`, for both parsers, and new cases in `MoneyColumnsTest`. Those that expect a refusal or a currency failed before. The check's script passes, also with `--control`, and so did `import` and `void` on a running cluster.

**Expected to fail:** `StrayValueTest.aChargeThatIsMarkedInAnotherLanguageIsRefused` and `aClickWithAnotherCurrencyCodeIsRefused`.
