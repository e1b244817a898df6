# A check of budgets, the quick recount and the export of clicks

An independent check on three real nodes with a manual clock, at deb44000. The machine was overloaded throughout, so no time here means anything.
The scripts are in [check-of-budgets](../experiments/check-of-budgets). They found no wrong bill and no lost data. Two of the four runs were stopped early, and [were finished later](#the-two-long-runs-to-their-end).

| run | what it did | result |
|---|---|---|
| `histories.py 1 60 9` | 60 random histories of the model, as 60 advertisers, over 9 days. Backfills, credits, a fraud rule and its retraction, a growth from 3 to 5 click shards, and a restore whose gap held a seal. 15 kills and 17 pauses | 447 invoices, 385 lines of overdelivery, every campaign's days, 5,330 rows of the pacing feed and 1,785 exported rows agree with the model, but for the script's mistakes below. `verify` passes all days |
| `days.py 1 4 18000 calm` | 4 days of 350,000 to 455,000 attempts: retries, conflicts, reused ids, backfills, early and old voids, retractions, and a growth | All seals equal the sender's record, and `verify` passes. So do all 1,657,881 rows of `export --clicks`. No warning of a recount, no adjustment and no mend |
| `days.py 2 3 16000 faults` | The same with kills and pauses, also at the cut, and spoiled notes | **Stopped on its second day.** The first seal was exact. Three slices failed, on a missing note, a bad checksum and a note that "names a row that its file lacks". The script causes all three kinds, but doesn't record which notes it spoils |
| `histories.py 2 12 135 stories` | The model's 15 stories, and histories of 135 days | **Stopped on its sixth day,** before any invoice was compared |

The feed was read by HTTP, with one cursor across failovers and seals. The command `spend --follow` was not checked.

## The two long runs, to their end

Both ran once at 12d88317, with unchanged scripts, side by side on four busy cores. Neither had a finding.

| run | faults | what agrees |
|---|---|---|
| `histories.py 2 12 135 stories`, 26 min | 15 kills, 14 pauses, a fraud rule and its retraction, backfills, a growth from 3 to 5 click shards, and a restore | The 15 stories and 12 random histories over 135 sealed days: 250 invoices to the cent, 130 lines of overdelivery, the campaigns' first 30 days, 2,026 rows of the pacing feed and 327 exported rows. `verify` passes the first 12 days together, and 12 later ones alone |
| `days.py 2 3 16000 faults`, 15 min | 7 kills, 9 pauses, 24 spoiled notes, 6 killed exports, and a growth | All three seals equal the sender's record, and so do the 1,081,292 rows of `export --clicks`. `verify` passes, `export --open` ends well, and nothing was mended |

After pacing was changed, `histories.py 3 40 8` had no finding either, at c321696a: 295 invoices, 310 lines and 5,548 rows of the feed, with 6 kills and 4 pauses.

In the run of `days.py`, a node logged "work that nobody waits for failed" once. The script keeps no logs, so its cause is not known.

## The script's mistakes

Its rule began at the first cut, and two of the 88 clicks that it expected to be voided were older. So four invoices differed, by 19 and 27 cents and back on the next day.
With those two clicks left standing, the model gives the cluster's cents. The rule now begins a day earlier; the run was not repeated.

One click's `received_at` was 1 ms later than the script expects. That is the stamp of a hand-over's fence, to which the manual clock [moves by itself](../../docs/internals/hand-over.md). The script still reports such a row.

## Files

Of 91 ways to save a file for `campaigns send` or `assign`, none was misread. Exponents, an unknown column and a trailing separator are refused.

**One bug, fixed.** The preview compared two rows of one campaign or ad only if they fell into the same request. A file that put an ad into two campaigns under one version
previewed as sound, and then had a bad row with `--apply`. `PreviewedChanges` now compares a row with those above it, as the preview of credits does.
