# Old voids and five years, on format version 1

These runs have not been repeated on a later build.

## Old voids

One click shard has 10 million clicks a day for 63 days. These are the costs of the last day's recount, with its index and carried rows, and the size of
its [export](../../docs/audit.md). They leave out the ledger's sums and tables. They are medians of three rounds of a build of format version 1, **on a busy machine**, and every total was exact.

| the day has | CPU | bytes read | export |
|---|---|---|---|
| No old voids | 47 s | 3.29 GB | 752 MB |
| 0.1% of its clicks voided, evenly across the last 60 days | 64 s, or 1.37 times | 4.43 GB, or 1.34 times | 754 MB |
| A probe that has sent one id twice a day all along | 48 s | 3.30 GB | 752 MB |

The voids' CPU was 1.31 to 1.50 times by round. Bytes read include those from the page cache; a cold disk was not measured.
A node that has [no indexes](../../docs/internals/sealing.md#the-recount) yet takes 420 s of CPU and reads 37 GB for its first day with such voids.

This needs Linux, a checkout that `mvn package` has built, and 27 GB in `DIR`:

```sh
"$(./clickledger --java-home)/bin/java" -cp "server/target/test-classes:$(cat release/target/classpath)" \
  clickledger.server.recount.OldVoidsBenchmark DIR 10368000 4 3
```

## Five years

One shard on one node, with a fabricated past, by `./clickledger bench --scenario aged --warm-up 10s --duration 20s`. [The scenario](../../docs/internals/bench.md#the-cost-of-age)
explains the rows. These are two runs of a build of format version 1, primed and with `--warm-up 20s`, each on an idle 8-core machine with the ledger's files in the page cache.

| | 3 days | 1,826 days |
|---|---|---|
| Confirmation p99 at 50,000/s, ms | 16, 17 | 17, 16 |
| Start, s | 1.5, 1.8 | 2.9, 3.8 |
| Seal of 9,000 clicks, s | 0.51, 0.58 | 0.61, 0.75 |
| A page of counts by minute, ms | 6, 4 | 5, 7 |
| By hour | 2, 2 | 7, 8 |
| By day | 2, 2 | 15, 22 |
| A page of invoices, ms | 4, 4 | 13, 19 |
| A nightly backup, s | 0.3, 0.3 | 1.0, 0.9 |
| Idle CPU, % of a core | 6, 7 | 6, 6 |
| Live heap after the seals, MB, in another run | 26 | 61 |

The old cluster's pages all have 1,000 rows. The heap reaches 54 MB after 64 days, and then grows by about 4 kB a day. A start that finds a
file missing checks the size of every file, which takes 40 s at five years.
