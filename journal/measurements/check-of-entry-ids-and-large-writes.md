# The check of entry ids, large writes and a backup's wait

A model that wrote none of these fixes read them, and ran 4a5edbf5 as real nodes on three busy cores. **It found one bug, which is fixed.** Each case ran once, unless a count is given.

## A failing replica stopped every backup

One node of three was down, and another's ledger replica could not open its files. It still voted, so clicks were confirmed. [199ca9d8](../bugs/backups/2027-01-09-k119-backup-stops-the-warm-replica.md) took it for a replica that starts,
and its wait of ten minutes outlasted the backup's two. No data was lost. A test of the simulation caught the same at about that time.

| build | the broken replica | backups by hand |
|---|---|---|
| 4a5edbf5 | Ledger | 4 of 4, in two clusters, exited with 1 |
| 4a5edbf5 | None | 2 of 2 were taken |
| The commit before 199ca9d8 | Ledger | 2 of 2 were taken, in about 32 s |
| 27221397, with the fix | Ledger, and control in a second cluster | 4 of 4 were taken, in under a minute |
| 4a5edbf5 and 0.4.0 | Click | 3 of 3 exited with 1 in each |

The last row is older. By the code, a click shard's checkpoint waits until a majority holds its archive files, so no backup is taken until a second replica serves. It was not run with the fix.

## What held

| fix | what ran |
|---|---|
| Entry ids, 284d765e | A backup made by 0.4.0 was restored, and that cluster was backed up and restored again, to three nodes. Both older clusters had given out entries after their snapshots. No id named two entries, and the snapshots' entries were unchanged, after a restart too. Each kept id was explained, and each lost one got 404 |
| The commands | `feed`, `explain entry`, `export` and `verify` worked with the longer ids, those of 0.4.0 too. Both releases' `--ledger-only` exports had as many ids of each series as the feed. 0.4.0's `backup` and `restore` refused, the latter only with "Unrecognized property" |
| Cursors of ads, 648192b8 | With and without `step`, a cursor from before the snapshot went on. A later one got 400, also once the new ledger had passed its publish |
| Routes with no token, 853095d7 | 100 connections asked for four such routes and read nothing. All 120 reads of readiness, liveness and status got 200 within a second. Whether a budget filled was not measured |
| Large writes, 556ea08f and a960dfaa | Bodies of up to 16 MB with 99,990 invalid items were taken by a heap of 384 MB. 28 senders with four tokens sent 278 large requests, and the slowest answer took 4.6 s. The two 429s stored nothing, each 200 was counted exactly, and the held bytes went back. All the verdicts with notes got 422, so they tried only the parsing |
| `sources.csv`, b70205ca | While clicks were refused for the reserve, it gave the same 3 KB as before |

## The changed tests, by reading

| commit | verdict |
|---|---|
| 1dcbdd91 | Stricter: two new tests, and no check is removed |
| 3a7cb2e7 | As strict or stricter. The moved test of credits' pages keeps its bound. `RecycledRecoveryTest` swaps an upper bound that could not fail for a lower one. `UpgradeFrom030Test` still takes 429 and 503, so it doesn't show that the request is served |
| eb4bfd0c, 4a5edbf5 | They change only prose |
| 199ca9d8 | Stricter, since it also demands the checkpoint |

## Leads left

- A replica whose start hangs, or that is halted, may not count as failing, and would then hold backups up as above.
- A cursor of ads that was given before `upgrade finish` has no digest, so by the code it passes once another history has as many publishes.
- A large write that is pipelined behind a slow read has used up its wait, so by the code an idle node may answer 429.
- Not run: the longer ids in the console, `explain invoice` and the Java client, which doesn't read entries. Nor were a node added to a restored cluster, a restore from a continuous backup, or a large `sources.csv` at the reserve.
