# A check of budgets, the quick recount and the export of clicks

An independent check on three real nodes with a manual clock, at deb44000. The machine was overloaded throughout, so no time here means anything.
The scripts are in [check-of-budgets](../experiments/check-of-budgets). They found no wrong bill and no lost data, but two of the four runs were stopped early.

| run | what it did | result |
|---|---|---|
| `histories.py 1 60 9` | 60 random histories of the model, as 60 advertisers, over 9 days. Backfills, credits, a fraud rule and its retraction, a growth from 3 to 5 click shards, and a restore whose gap held a seal. 15 kills and 17 pauses | 447 invoices, 385 lines of overdelivery, every campaign's days, 5,330 rows of the pacing feed and 1,785 exported rows agree with the model, but for the script's mistakes below. `verify` passes all days |
| `days.py 1 4 18000 calm` | 4 days of 350,000 to 455,000 attempts: retries, conflicts, reused ids, backfills, early and old voids, retractions, and a growth | All seals equal the sender's record, and `verify` passes. So do all 1,657,881 rows of `export --clicks`. No warning of a recount, no adjustment and no mend |
| `days.py 2 3 16000 faults` | The same with kills and pauses, also at the cut, and spoiled notes | **Stopped on its second day.** The first seal was exact. Three slices failed, on a missing note, a bad checksum and a note that "names a row that its file lacks". The script causes all three kinds, but doesn't record which notes it spoils |
| `histories.py 2 12 135 stories` | The model's 15 stories, and histories of 135 days | **Stopped on its sixth day,** before any invoice was compared |

Not checked: the stories and voids of two months on real nodes, `export --clicks` to its end after a kill, `export --open`, and the command `spend --follow`. The feed was read by HTTP, with one cursor across failovers and seals.

## The script's mistakes

Its rule began at the first cut, and two of the 88 clicks that it expected to be voided were older. So four invoices differed, by 19 and 27 cents and back on the next day.
With those two clicks left standing, the model gives the cluster's cents. The rule now begins a day earlier; the run was not repeated.

One click's `received_at` was 1 ms later than the script expects. That is the stamp of a hand-over's fence, to which the manual clock [moves by itself](../../docs/internals/hand-over.md). The script still reports such a row.

## Files

Of 91 ways to save a file for `campaigns send` or `assign`, none was misread. Exponents, an unknown column and a trailing separator are refused.

**One bug, fixed.** The preview compared two rows of one campaign or ad only if they fell into the same request. A file that put an ad into two campaigns under one version
previewed as sound, and then had a bad row with `--apply`. `PreviewedChanges` now compares a row with those above it, as the preview of credits does.
