# The check of the README and users' files

A model that had not written them tried the commands, the console and the Kafka sink on real nodes, at 08dd31eb. It then tried the fixes for unknown fields, at 72dc65ff. The machine was overloaded, so no time is reported.

It found that [flags with decimals passed](../bugs/replicas/2027-01-10-decimal-flags-pass.md), that [the console could enter a credit twice](../bugs/console/2027-01-10-console-credits-twice-after-a-third-amount.md),
that [an advice was wrong for credits](../bugs/clients/2027-01-10-credits-advised-to-rename-a-currency.md), and that the fix of the first [refuses sound voids](../bugs/voids/2027-01-10-score-of-zero-refuses-a-void.md).

## Fixes

| fix | what was run | result |
|---|---|---|
| A rejected currency is named by its column | 14 rows of clicks in CSV and JSON, and four files of credits | The column was right. The advice is a find |
| The console says what was not entered | In Chromium, eight entries with odd texts and extreme numbers, and five pairs that differ in one field, all with lost answers. Also the finder's script | None was taken for another, and each was known as itself |
| One flag clears and another convicts | All 4,374 combinations of seven flags and a category, through the API, CSV and JSON, against a model of the manual's rule | The same 2,606 were refused each way. The counts agreed, also after `--retract` |
| A click's currency under another name | 100,000 clicks in 400 layouts, with escapes, nulls and nested values, against a model. Eleven records through the sink | No difference |
| Names are judged by look-ups | 7,953 random names on voids and credits, beside the earlier code | No difference |
| Ledgers' codes, flags with decimals, and the advice | 30 notes beside the earlier code, the find's script, and a file of credits | The script passes, and the advice works. Sound voids are a find |
| [The disruption budget](../bugs/membership/2027-01-09-k140-budget-allows-two-evictions.md) | The finder's script, with the API server and controllers of Kubernetes 1.34.3, Helm 4.2.0 and no kubelet | It passes, as does its control. With the chart of 0.4.0 it shows the bug |

## As a new user

| what was run | result |
|---|---|
| The README's demo and click, and the first invoice, as printed, from a clean clone and from the release archive | All worked, and both demos were exact. `mvn verify` was not run |
| The links in the archive's pages | Each leads to a file that it has |
| From the archive, `init`, `node` and `found` for one node with TLS, and the guides for fraud, a dispute and a month's end | The figures were right. systemd and `prime` were not run |
| The sink's steps after a restore, on Kafka 4.4.0, with 9,000 clicks, repeats, and 2,700 voids and retractions. The verdicts were replayed first | Exact, with no dead letter |
| The sink behind a proxy with TLS that answered 404, 403, a sign-in page, `{}` or 502 | Only 502 left the task running. After a restart each click counted once |
| 204 ways to save three files, and 18 files from pandas, with `--dry-run` | Beside the first find, only a currency written `USD.` or in full-width letters was passed over in silence. What was refused had its cause named, as far as that was read |

## Changed tests

| test | verdict |
|---|---|
| `RoughSendingTest`, `MoneyColumnsTest` | They gained cases, and one follows the new advice. As strict |
| `StrayValueTest`, `NotesTest` | Each case that was expected to fail now has to pass, among more. Stricter |
| `ConsoleMoneyTest`, in place of the finder's script | A little narrower: it doesn't press *Understood* before the second entry. Its entries differ only in the ad, so it would not notice a checksum that leaves out the kind or a reason |
| The deleted script for sound voids | It also asked that `import` take what the API took. That had no test until both came to reject the line |

## Leads left

- A proxy's passing 404 fails the sink's task until it is restarted, though the cluster is only away. Nothing is lost.
- Two first runs of `./clickledger` in one checkout build at once. One then ended with an error of `mv`.
- Not tried: unclean elections in Kafka, Avro converters, a shipper across a restore, and the Java client other than through the commands and the sink.
