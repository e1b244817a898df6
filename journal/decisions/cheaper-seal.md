# A cheaper seal

**Problem.** Sealing a day of 8.5 million attempts took 57 s of CPU, of which the recount was a quarter. Under load, the confirmation p99 rose from 30 ms to 200 meanwhile.

**Method.** `bench --rate 250000 --warm-up 20s --duration 80s --seal-after 60s`, three nodes on a busy machine, profiled for 40 s from the cut. The day has 11 million attempts
and 110,000 verdicts. One run a column, with all three replicas computing.

| CPU, s | before | after | what changed |
|---|---|---|---|
| Judging again the verdicts that the digest can't see | 18.0 | 1.6 | They are chosen before they are cut into steps of 100, so there are 20 times fewer steps. A step scans each segment in memory, and a filter now spares nearly every row its binary search |
| The digest of voids, and reading them | 3.5 | 2.4 | Nothing |
| The digest of duplicates | 2.0 | 0.7 | No array of references for a whole segment |
| The invoices' Merkle root | 3.8 | 2.8 | One buffer and one digest; no `BigInteger` printing |
| Statements | 3.4 | 3.8 | Nothing |
| The recount | 11.5 | 7.3 | Nothing |
| **All** | **42.2** | **18.6** | |

The rows in which nothing changed fell by a quarter too, so that much is the machine. Corrected for it, the seal costs about 0.55 of what it did. All rows but the
recount are done by each computing replica, so they fall by a further third when only two compute.

## Not done

- The recount's row digests take a quarter of it, mostly to hand each text from DuckDB to Java. Coding `source` once for each value of a dictionary would save about a third of that.
- The compiler took 25 to 38 s in the same window, more than the seal. A node's first seal compiles all of this code; later ones don't.
