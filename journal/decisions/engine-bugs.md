# A bug of DuckDB must not stop a seal

[One did](../bugs/seals/large-day-never-sealed.md), on every replica alike and for good. That raised three questions.

## Could that fault give a wrong result in silence?

No, by its source. `AppendToCache` compares each chunk's dictionary with the one that it holds, and throws before it copies anything. The check is in release builds.
The join's own twin of it (`EncodeDictSurvivingColumn`) throws too. But `enable_caching_operators = false` doesn't turn that twin off, and `UNNEST` on a join's build side sets it off, which our SQL has.
So the setting, which was the first cure, left half of the kind.

The engine's history has silent faults of other kinds:

| fault | in | our SQL |
|---|---|---|
| A `LEFT JOIN` that becomes an anti join loses its filter | 2.0.0; run here on three releases | Has no such join |
| A function over a dictionary reads past a constant that was not folded | 2.0.1 too, by its report | The optimizer folds ours. So no plan may turn off `expression_rewriter` |
| A scan of several files drops one when a filter skips the next | 2.0.1 too, by its report | Only with options that we don't use. Tried with `union_by_name`: right |
| Top-N over row groups with equal bounds; two rewrites of windows | 2.0.1 too, by their reports | The plain plan has none of the three |

A wrong recount is not billed by itself: it differs from the ledger, and a second replica is asked. But that ran the same plan on the same files, and would have erred alike.
**So a second opinion now runs by the plain plan.** A shard of one replica has no second opinion.

## Which release?

One day of 50.1 million attempts, with four threads on four cores of a busy machine, once each. All that ended gave the same totals and digests.

| DuckDB | CPU, s | |
|---|---|---|
| 2.0.0 | | Fails with 8 threads |
| 2.0.0 without caching operators | 137 | |
| **2.0.1** | **126** | Fixes both assertions and the anti join. 143 with 8 threads |
| 2.0.1, the plain plan | 138 | |
| 1.5.6 | Over 640 | Stopped after 200 s. The statements of `needed-*.sql`, 1 s on 2.0, had taken 538 |

The guess was that the older release would be the safe one. It has no such dictionaries, but would need the SQL tuned again, and its branch has had 8 commits since, where 2.0's has had 179.

## What if it fails again?

`Limits.alternatives` has three plans. A node tries each twice for a shard and period, and then begins again. `verify` and the lists of findings try each once.

| plan | differs in |
|---|---|
| Usual | |
| Plain | Eight optimizers of about fifty, no caching operators, no perfect hash tables |
| Serial | Also one thread, and ranges of ids a third as large |

- **Any two failures count, and not only equal ones.** Messages hold numbers that vary, and two errors that take turns would never be equal.
- **A damaged file doesn't count.** It is repaired in seconds, and would leave a large day on one thread.
- **A crash counts.** A file says that the work has failed for as long as it runs. So two kills in the middle of one day's recount also choose the plain plan, which costs a tenth more.
- **A statement that hangs** is left for another replica, as before. It counts only once its node is restarted.
- Turning the whole optimizer off was not tried: it would read every column of every file for each statement.

## Tried on real nodes

- **The real bug as the planted one.** This code with DuckDB 2.0.0, on the day that never sealed, with 8 threads: two recounts failed, `status` showed the error and "it will try the plain plan", and the day sealed 46 s later.
- **Large days on 2.0.1,** by [`day.sh`](../experiments/large-days/day.sh): 13 seeds of 50 million attempts a day with 8 to 16 threads, that day's among them, and one of 500 million. All sealed with no failed recount and no adjustment.
