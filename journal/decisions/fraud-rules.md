# Fraud rules

## The problem

An analyst knows "this source, yesterday" and not a million click ids. A rule must reach clicks on every shard, also those that arrive
a day later. It must survive a crash half-way and be undone whole, and the recount must still agree without knowing of rules.

## Where a rule acts

| option | for | against | built |
|---|---|---|---|
| Click shards apply rules to each click as it arrives | No delay | Work on the hot path; rules become part of both statements of the counting rules; a limit per minute needs other shards' clicks | no |
| A command that queries and sends verdicts | Simple | Dies with the analyst's laptop, and misses late clicks | no |
| **The control leader searches the logs and sends ordinary verdicts** | Nothing else changes; the archive shows every void | A click counts for a second or two; all voids pass one node | yes |

## How clicks are found

The first plan was DuckDB over the Parquet files. But the files don't say which attempts were duplicates, and lack the last minutes.
Voiding by a duplicate's fields would be wrong: a conflict can name the fraudulent source while its click is honest. So the search
scans the id index's row files, which have the decisions, and past the horizon the Parquet columns with the locator's decisions.

## Retracting whole

A leader that was paused can send voids long after its successor has retracted the rule.

| option | flaw | built |
|---|---|---|
| Search the clicks again and retract each | Clicks leave the index after 62 days, while their voids can still be retracted | no |
| Search for the rule's voids, and keep watching for a while | No wait is long enough | no |
| **Log each batch before sending it; to retract, send the last batch again and then search for voids** | The control log carries the ids once | yes |

Any void that a stale leader can still send is then already stored, and arrives as a duplicate.

## More than N a minute

Clicks are routed by id, so one burst is spread over all shards. Voiding only the excess would depend on the order of arrival, so the
whole burst is voided, and a late click that tips it over sends the rule back for the earlier ones.

| counting | memory | a day of 10.8 million attempts, all advertisers |
|---|---|---|
| Exactly, every burst (built first) | 60 bytes a burst | Refused after 4 s, at the cap of a million bursts |
| **16 million hash buckets, then exactly within the crowded ones** | 32 MB, and the crowded bursts | 13 to 14 s for a preview |

I had expected bursts to be far fewer than clicks. With a thousand sources nearly every click is a burst of its own. The buckets keep
false alarms rare while the limit is well above clicks ÷ 16 million: about 30 for a one-tenth day. Beyond that, it [counts in slices](../bugs/voids/2027-01-08-limit-rule-fails-on-harmless-clicks.md).

## Measured

Three nodes on a shared 32-core machine, on that day's clicks. The last three rows ran at a load above 100.

| step | time |
|---|---|
| Preview of one source or advertiser | 0.6 to 0.9 s |
| A limit of 15 a minute: 461,257 clicks found and voided | 24 s |
| One advertiser: 965,998 clicks voided | 25 s |
| Retracting those | 17 s |

`FraudRulesTest` creates and retracts rules in the simulation, under all its faults, and compares the archive's verdicts with a model.

## Files

The readers were tried on 95 automatic variants of two samples. None was misread in silence, except that an empty file passed as
no rows; it is now an error. Numbers with an exponent are refused on purpose, since a spreadsheet has rounded them by then.
