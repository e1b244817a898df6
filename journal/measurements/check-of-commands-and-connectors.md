# The independent check of commands and connectors

A model that wrote none of the code tried the unchanged programs of 8a872738, on three cores of a very busy machine. So no time is reported.

## Finds

Each bills wrongly in plain use. Each showed in two runs of two, and not without its trigger.

1. `void` voided a row whose `status` was `retracted` or `False Positive`, which the API refuses. It reads that column to spot a listing's duplicates, and so never judged its value.
2. 3f711dc8 knew few spellings of [a time of retraction](../bugs/replicas/2027-01-10-time-of-retraction-passes.md). `1803898800.123`, `3/1/2027 11:00` and 14 other spellings or names still voided the click.
3. [The Kafka sink drops a verdict's field whose name its envelope has too](../bugs/clients/2027-01-10-sink-drops-a-namesake.md).
4. [A charge that is marked as retracted is billed](../bugs/clients/2027-01-10-withdrawn-charge-is-billed.md).

## What held

Each row is one run.

| what ran | result |
|---|---|
| Three nodes billed in KWD, over the end of Santiago's summer time, and grew to five click shards. `import`, `backfill`, `void`, `--retract` and `credits send` took 30,100 clicks and 1,400 credits with odd texts and extreme ids and amounts. Commands were killed 53 times and repeated. Nodes were killed or stopped 50 times, and one or two were paused 43 times | Listings, void previews, counts, four days' invoices with their rounding, sums by source, the warehouse's files and the audit's SQL all equalled a model. The exports verified, and exported credits came back as duplicates |
| `feed --follow` in that run, killed throughout and rotated 20 times | 38,594 entries, each once, with the model's sums |
| 59 ways to save a file of voids that has a `retracted_at`, with `--dry-run` | None lost that mark or was misread |
| `export` and `verify` in folders named with `*`, brackets, quotes or `ad_id=5`. Empty folders and cut hashes | The exports verified, and the rest was refused |
| Empty, zero and repeated options of a rule | None widened the rule |
| `void`, `feed`, `export` and `verify` of 0.4.0 against a new cluster, taking turns with the new ones on the same files | Each went on from the other's work |
| The fixes of the first two finds, and of spelt-out currencies, at e496d52e. Also 35 more notes on voids and 18 on currencies, by the API and from files | Both finds' scripts passed. No time that stands for none was refused |

## Leads

Seen once:

- At e496d52e, `Mar 1, 27` and `27-03-01` under `retracted_at` still void the click, and `"ccy": "Euro "` with its space is billed. `"Currency": "US Dollars"` is taken by the API and refused by `import`.
- `void` refuses a listing's row whose `source` is a word such as `retract`, though the manual says that it reads a listing back unchanged.
- Amid those faults, `void --preview` failed six times with "the cluster can't tell its time", where other commands waited.

From reading: `"verdict": "allow"` and a French `non` under `fraud` are notes, so their clicks are voided.

Not run: the console and most of the Java client were only read. Nor were shippers, TLS, Avro converters, or the sink amid faults.
