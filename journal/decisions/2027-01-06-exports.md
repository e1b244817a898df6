# Exports that carry old rows and share a folder

## The problem

An export held every file that its recount had read. With voids spread over 60 days that was 60 days of archive, fetched again for each
period, and an interrupted export started from nothing. Now the recount looks old rows up, and the export carries only those. That raises a new
question for the auditor: the cluster chose the rows, so how does one know that none was changed, invented or left out?

## What it costs

`OldVoidsBenchmark` writes one shard's archive with the product's writer: 60 days of 10.06 million clicks, each day with its own old voids and
probe, and then three endings of three days. It measures the last day of each. An ending needs several days, since a recount also judges the verdicts of the day before,
and those would make the plain day look dear. Writing the 23 GB took about 11 minutes of CPU. Sending them to a cluster would have taken several times that, by
my estimate, so the ledger's share of a seal and its tables in the export are not in these figures. Both should be much the same on all three days.

The machine had 32 cores and a load of 30 before, and 40 to 90 after. So compare CPU only within a column. Before is one run, and after is three alternating rounds.

| day | before: CPU, s | reads, MB | export, MB | after: CPU, s | reads, MB | export, MB |
|---|---|---|---|---|---|---|
| No old voids | 38.1 | 3,238 | 834 | 48.3, 45.7, 47.0 | 3,292 | 751.7 |
| 10,151 old voids | 320.0 | 62,797 | 20,667 | 72.6, 64.4, 61.4 | 4,427 | 753.5 |
| A probe | 186.5 | 42,799 | 20,547 | 49.6, 47.6, 42.5 | 3,301 | 751.7 |

The target was 1.5 times the plain day. The voids' CPU is 1.37 times by the medians, and 1.50, 1.41 and 1.31 by round, so the margin is thin. Their
reads are 1.34 times. The plain day now includes making its index. A node with no indexes took 420 s and read 37 GB for its first such day.

My first version recounted in one step, and gave 195 s and 42.7 GB for the voids before. A node recounts half an hour before the cut and again after it, and the
voids of that last half hour pointed all over the 60 days once more. The benchmark now takes both steps.

## Showing that no row is missing

| option | result |
|---|---|
| Say which rows must be carried, and check that rule | The verifier would repeat the recount's choice, with its bugs, and would be tied to one release's thinning |
| Add all earlier rows of the ids that matter, and recount | Which ids matter includes every retried one, so it needs a join over days of ids, with its own spilling |
| **Recount again with the earlier exports' whole files** | It is the path that 0.2.0's exports need anyway, and shares no lookup with the seal's. It costs what a recount used to |

A missing row that changes nothing passes, which is right. With gaps in the earlier exports, the second recount takes the carried rows that they lack.
Changed and invented rows are found by position. A row could dodge that by claiming a position in a gap, so stamps must also fit between the known segments.

A forgery that only changes a cost already fails alone, against the ledger's entries. So the tests forge rows that leave the bill as it is, or forge the seal's counts to match, and first show
that the export passes alone.

The carried files were first named `carried-attempts-…`. An auditor's saved SQL reads `*/attempts*.parquet`, and would have given a wrong total with no
error. `attempts_carried-…` matches that pattern, and not `attempts-*`, which programs use for whole files.

## Sharing a folder

| option | result |
|---|---|
| One pool of files, and a list for each period | The SQL's patterns would take in other periods' carried rows twice, and deleting a period needs a collector |
| Look for neighbours of `--out` unasked | It would link to files in any parent folder, `/tmp` too |
| **`--into`: a whole export for each period, with hard links** | The layout, `sha256sum -c` and the SQL stay as they are. Damage to a file shows in each export that links to it |

Since files are shared, none is ever written in place. The same test of a file's hash serves for resuming, mending and sharing.

## Checked by hand

- Three nodes took 64 days of 10,000 clicks with daily old voids, retractions and a probe, and three of their deaths. Every day's clicks were as sent.
- 34 of those days were exported into one folder while clicks came in and a node was killed. Eleven exports were killed half way, and finished by a second run.
  The last four verified with the other 30 as evidence, which held all of their 155 to 158 carried rows. The last also verified alone, and with only two earlier exports.
- A day that 0.2.0 sealed and exported served as a neighbour and as evidence after the upgrade, for a retraction of its void and a void of its click.
