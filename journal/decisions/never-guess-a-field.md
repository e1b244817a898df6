# An unknown field is declared, or it refuses its item

This replaces the lists of [No request drops a field in silence](no-field-is-dropped.md), and widens [the rule for a click's currency](a-clicks-other-currency.md).

## The problem

0.4.1 judged the unknown fields of voids and credits by lists of names and values: 663 lines from 15 commits. Two checks of it, both made by a model, showed that the lists err both ways.

| input | 0.4.1 |
|---|---|
| Credits of $50, $900 and $70, with an `approval_status` of `approved`, `rejected` and `draft` | Credited $1,020, and exited with 0 |
| A void with `cancelled_at`, or `status=dismissed` | Voided its click |
| A click with `ccy=£`, `price_currency=EUR` or `customer.currency_code=JPY` | Billed in dollars |
| 36 such marks, chosen to be hard | 31 passed |
| 24 harmless fields, such as `device_id` and `invoice_id`, chosen likewise | 17 were refused |

The same bytes have two meanings, and only the sender knows which. No further word can mend that.

## The options

| option | result |
|---|---|
| More words | Each of 15 commits was followed by another miss |
| Declare on the token, and keep the old lists for old tokens | Stops no sender, but keeps the lists and the wrong bills for good, and needs a new stored format |
| Make clicks declare too | A new field in a log would lose live clicks |
| **Verdicts and credits declare. A click has one rule, for its currency** | Chosen. It costs one option for each source. A false declaration is believed |

`UnknownFields` and `CostCurrency` hold the two rules for the API and the commands. The Kafka sink has no server classes: it drops what is declared, and sends the rest along to be judged.

## Choices within it

| question | chosen | what lost |
|---|---|---|
| Does an empty CSV column count? | Yes, by its header. JSON's null doesn't | Judging by values would pass a file today and refuse it tomorrow, and would stop a pipe only part-way |
| A field in the last line of NDJSON | Files are read twice, all of them before the first row is sent | Spooling a pipe would end `tail -F`. So a pipe stops at that row |
| A name with a comma | `?` stands for it, and the refusal prints the whole option, quoted for a shell | CSV quoting within the list needs a parser in the API, the commands and the sink. Percent escapes would be escaped twice in a URL |
| Nodes of 0.4.1 answer 400 to `?ignore=` | Commands and the sink never send a declared field, so they need no parameter. `note` works with both releases | Falling back to a request without the parameter is code only for old nodes |
| Declaring a field that is read | An error | In silence, `--ignore action` would look obeyed |
| Exports | Known by their columns. An edited `type` or `status` is unknown again | Passing `type` or `author` anywhere is a list of harmless words |
| Lookups | Unchanged. They take no items, and already refuse any unknown field by name | |

**A wrong guess.** At first each of a click's fields passed on a void, whatever else it had. The script of an old bug then failed: `{"action": "void", "cost_micros": 800000}` credited a click of 2.00 in full.
A cost that comes alone is no copy of a click. It now passes only beside `ad_id` or `received_at`.

**What the currency rule costs.** It goes by letters, so `concurrency: 4` and `currency_rate: 1.08` reject a click that has no `currency`. The answer says what to add. A currency inside a nested object is not seen.

## The Kafka sink's lag

Behind a transactional producer, the group's lag stays at 1 or more, since a commit marker follows the last record. The sink can't mend that: Connect 4.4 keeps each partition's last record plus 1 as its own offset, and ignores a higher one from a task as "not yet consumed".
That was read from `WorkerSinkTask`, and not run. The manual now says how to tell that such a partition is done.

## Speed

Three alternating runs each, on four cores of a busy machine. A click that fits a learned layout runs no new code. Clicks that fit none were not timed.

| what | 0.4.1 | now |
|---|---|---|
| `ParserBenchmark usual`, median ns a click | 361, 361, 375 | 375, 323, 356 |
| `ParserBenchmark extra` | 382, 382, 383 | 383, 391, 387 |
| `import --dry-run` of 500,000 rows with a `ccy` column, seconds | 8.0, 7.0, 7.4 | 5.2, 5.0, 5.2 |
| `void --dry-run` of 500,000 rows with two other columns, now read twice | 6.8, 6.8, 6.7 | 6.2, 6.1, 6.2 |

The parser allocates the same bytes as before.

## Files as users save them

Of 177 variants of three small files, those with an added column of voids or credits are now refused, by its name. One was misread, as before: a last row `Total` in a file of voids is a void of the click id `Total`. Sent, that finds no click, and the command fails.
