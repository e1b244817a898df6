# A click whose cost may be in another currency is rejected

Superseded by [An unknown field is declared](never-guess-a-field.md) for the names and values that count.

## The problem

A click has `"cost_micros": 250000`, `"currency_code": "EUR"` and no `currency`, and the cluster bills in USD. One sender means 0.25 EUR, and has misnamed the field. Another has converted the cost,
and keeps the bid's currency beside it. The bytes are the same. 0.4.0's manual says that unknown fields are ignored, so the second follows it. [The first is billed wrongly](../bugs/replicas/2027-01-10-currency-code-billed-as-own.md).

| option | the first sender | the second |
|---|---|---|
| Ignore the field everywhere, as 0.4.0 did | Every invoice is wrong, with JPY by a factor of over 100, and nothing says so | Works |
| Refuse it only in `import`, as it was until now | The same, unless it uses files | Its shipper's files can't be imported after a restore |
| Take the click, and raise a metric or a warning | The day is sealed wrongly unless someone reads that in time | Has a warning for ever |
| A setting, off by default | Needs to know of the mistake in order to be told of it | Works |
| Reject from `upgrade finish` on | As the next, but later | As the next. The way back is closed just when it would help |
| **Reject it everywhere, unless the click has `currency`** | Learns of it with the first click | Must add `"currency": "USD"` |

None of the losing options was built, but for the first two, which ran.

## Why the break is worth it

A rejected click is answered, counted in a metric, and can be sent again for 14 days. A wrong cost is confirmed, sealed and invoiced, and since the field is not stored, nothing in the cluster can later say which clicks had it.
The remedy is one constant field that 0.3.0 and 0.4.0 already take, so a sender can add it before any node is upgraded.

**What it costs.** A program of the second kind that misses the upgrade step loses its foreign clicks until it is mended. The Kafka sink makes dead letters of them, or stops. A log shipper goes on, and
`ClicksRejected` fires only above 1% of all attempts. Below that, only the metric shows it. The changelog therefore begins its steps for programs with this one.

The rule is narrow, to break as few as possible. The name must be that of the cost's currency, so `user_currency` passes. The value must be an ISO 4217 code in letters, so `"€"` and `978` pass, as they do in `import`.

## One list

`StrayValue.isCostsCurrency` decides for the API and the backfill route, and its names for `import`. The sink doesn't have the server's classes. It sends along whichever fields hold a currency's code, under any name, and the cluster judges them.
Before a node of 0.4.0 that changes nothing.

## The click path

A click that fits a learned layout runs no new code. In a click with no `currency`, the value of such a field is part of the layout's fixed text, as that of `currency` is, so another value doesn't fit and is read by its names.
With `currency` it is skipped, so converted costs of many currencies share one layout. A click that is read by its names has only its strings of three characters looked at.

`ParserBenchmark`, three alternating runs on two cores of a busy machine, in ns a click:

| shape | least before | least after | bytes allocated, before and after |
|---|---|---|---|
| `usual` | 222, 162, 195 | 137, 135, 140 | 134 to 135 |
| `extra` | 159, 150, 156 | 150, 151, 151 | 154 to 155 |

The machine's noise is larger than any difference, so this shows no gain, only no loss. Clicks that fit no layout were not timed.
