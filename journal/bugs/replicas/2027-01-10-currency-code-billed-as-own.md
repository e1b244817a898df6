# A cost beside `currency_code` was billed in the cluster's currency

**Found by** the independent check of users' tools, made by a model. [The fix of that find](2027-01-09-charge-marked-otherwise.md) changed only `import`.

**How it showed.** The API and the Kafka sink took a click with `"currency_code": "EUR"` and billed its cost in USD, while `import` rejected the same line.

**Cause.** `ClickReader` looked at no unknown field, and the sink left them all in Kafka.

**Fix.** All three reject it, unless it has `currency`. That breaks a sender which converts its costs and doesn't say so. [The decision](../../decisions/a-clicks-other-currency.md) has the options and the cost.

**The same mistake elsewhere.** An empty `currency` names none, but it excused a credit's other code. That is mended too.

**Tests.** `StrayValueTest.aClickWhoseCostMayBeInAnotherCurrencyIsRefused` and `aSoundClicksLayoutLetsNoOtherCurrencyPass`, and `FieldMappingTest.aCurrencyUnderAnotherNameIsSentForTheClusterToJudge`. All were seen failing without the fix.
On a real node, the API and `import` rejected the same one of five lines, and 0.4.0 none.

## A currency that is spelt out

At first only a code counted, so `€` and `Euro` passed. To reject any other text would lose the sound clicks that say `$` or `US Dollar`, and `import` doesn't know the cluster's currency.

**Fix.** Under such a name, a value counts if it means exactly one currency, and then stands for its code (`CurrencyNames`). That is a code, a whole English name or a symbol, from Java's own tables.
So `US Dollar` passes in a cluster of USD, and `import` sends `EUR` for `Euro`. Credits follow the same rule. The Kafka sink now chooses the fields that it sends along by their names, and has no list of currencies.

**The click path.** A click that fits a learned layout runs no new code. In one that is read by its names, the name of each unknown string is scanned for `cu` or `cc`, with no allocation. That was not timed.

**Tests.** `StrayValueTest.aClickOrCreditWhoseOtherCurrencyIsSpeltOutIsRefused`, and a case each in `MoneyColumnsTest` and `FieldMappingTest`. `aSpellingThatMayMeanTheClustersCurrencyOrNonePasses` holds the other side.
On a real node, the API and `import` took `Euro` and `€` before, and rejected them after. `US Dollar` and `$` were taken both times. The sink was not run against Kafka.

**What is left.**

| mark | why it passes |
|---|---|
| `price_currency` | A cost in euros and [a sound click on a product in euros](2027-01-10-products-currency-rejects-a-click.md) have the same bytes. A missing `price` doesn't tell them apart, since senders leave out what is null |
| `$`, `£`, `¥`, `Dollar`, `Peso` | Each is the sound spelling in several clusters. Java's tables give a symbol to only one of its users, so they can't say that `£` is not this cluster's |
| `978` | It may as well be a key of the sender's own table of currencies |
| `Yen`, or a name in another language | Java's tables have only whole English names |

No test is marked as expected to fail for these. The first three are also sound input, and the last is only the end of a list.
