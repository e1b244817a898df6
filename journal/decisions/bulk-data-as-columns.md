# Bulk data as columns

`export --ledger-only` took 11 µs an attempt, 5.5 hours for a real day. One thread took all shards' entries as JSON trees and wrote CSV for DuckDB to parse.
`export` did the same for three quarters of its CPU, and `feed` and `clicks` went through the shards one at a time. The goal was 1 µs.

## Options

| option | |
|---|---|
| Faster JSON, streamed on both sides | No new format, but 350 bytes an entry, and the nodes render them |
| Parquet made by the nodes | The cheapest by count. But the archive's writer has no decimals or dates, and its delta encodings are not what every warehouse loads |
| **[Pages of varint columns](../../docs/internals/columns.md), which DuckDB turns into Parquet** | Chosen. The files keep their schema, and one page serves all four commands |
| A new read of a period's entries with revisions | It would skip the neighbouring days' entries, but must wait for the end of an upgrade, so the feed's way would stay beside it |
| A fall back to JSON for old nodes | Two decoders for ever. The manual already has commands upgraded after the nodes |

The routes use only reads that 0.4.1's shards answer, so they need no gate.

## Measured

One node and the command shared four cores of a machine whose load was 30 to 77 on 32, so **equal runs differ by up to a factor of two.** There was no quiet run, and the old code ran once.
The large day had 12.5 million attempts, 6.9 million entries and 1.3 million lines, and the small one a tenth of the attempts. [`jobs.sh`](../experiments/large-days/jobs.sh) repeats it.
Each cell is elapsed seconds, and then the CPU seconds of the command + the node. * marks a node that had just started, and was compiling.

| job | before | now | now, the small day |
|---|---|---|---|
| `export --ledger-only` | 181: 109 + 54 | 13: 22 + 28*; 17: 29 + 16; 24: 26 + 25*; 16: 29 + 15 | 9: 12 + 18* |
| `export` | 52: 68 + 46 | 11: 27 + 13; 24: 36 + 15; 22: 32 + 20 | 20: 26 + 26* |
| `feed`, 1.7 million entries | 32: 23 + 16 | 12: 10 + 5 | |
| `feed`, the day | | 34: 24 + 15 | 6: 7 + 4 |
| `clicks`, an ad with 6% | 38: 13 + 17 | 9: 7 + 12*; 5: 7 + 4; 18: 10 + 18*; 7: 7 + 4 | 4: 4 + 5* |
| `journal.csv` | 6.6: 6.0 | 2.0: 5.5*; 0.55: 1.8; 0.45: 1.4 | |
| `export --clicks` | | 19: 47 + 6 | 33: 40 + 15* |
| `verify` | 59: 94 | 61: 89; 22: 60 | 32: 47 |
| `backup`, two days in 1.9 GB; again | | 56: 37 + 16; 8: 11 + 3 | |
| `restore` of that | | 23: 22 | |
| `spend` | | 4: 3 + 10 | 3: 4 + 3 |
| `invoice export`; with lines | | 5: 4 + 4; 7: 5 + 3 | 4: 3 + 4; 3: 4 + 2 |
| `statements.csv`, three days | | 5: 8 | |
| Twenty other routes, one page each | | 0.05 to 0.35 s | |

Old and new gave the same rows for every table, and the same sorted lines for `feed` and `clicks`. The first read of `unmatched` after a restart answered 503 after 2 s, and a later one its list.

**The goal is missed: `--ledger-only` takes 3.5 µs an attempt here,** against 13 before. It ends about ten times sooner. What stands in the way:

| part | CPU s | |
|---|---|---|
| The command's start and compilers | About 10 | Fixed, and so nothing on a real day |
| The shard's scan for revisions | 5.5 | Two cursors, and seven objects an entry |
| Packing those objects on the gateway, and collecting them | 7 | Two fifths of the packing is one cache miss, at each cost's `BigInteger` |
| DuckDB's writer, and the pages that it touches | 12 to 19 | Its dictionaries and Zstandard, which took 6 s at level 3 |

The next step is a `ReadFeed` whose answer stays packed from the run to the page.

## What went wrong

- **The driver's setters take a lock for each value,** so `PageScan` writes into the vectors. The driver starts each as all null, which the first version missed and a test of every type caught.
- **`COPY` straight from the scan** needs no table, but marks the columns optional, where every release had them required. `coalesce` and `IS NOT NULL` don't change that. So each file is a table first, of 64 MB.
- **`feed` through the API's own records and Jackson** took four fifths of the command's Java time. `EntryLines` writes the text, and a test holds it to the API's bytes.
- **The worst of the other jobs was `journal.csv`.** It pulled every entry through the gateway, a page at a time: by estimate 19 minutes for a real day, and the command waits five. Shards now sum 500,000 at a step, side by side.
