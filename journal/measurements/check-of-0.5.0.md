# The check of every promise of 0.5.0

A model that wrote none of the product recorded what clients sent and got back while real nodes failed under load, and held the records against the promises.

**No complete record shows a lost click, a double count, a read that went back or a wrong bill.** On the release's code, dd377c48, all three parts passed.
An earlier run of the same product code had failed in `disks`, whose seals took too long on starved cores.

```sh
PORT=7400 journal/experiments/check-of-the-release/run.sh FOLDER [regions] [disks] [peak]    # as root, from a checkout
```

It needs four cores, about 12 GB of memory and 6 GB of disk. It took 17 minutes on four cores that another test run shared, so no time here is a benchmark.
[The scripts](../experiments/check-of-the-release) add to [the recorded check](../experiments/check-of-tables), which ties each answer to the raw archive by about 120 rules.

| part | cluster | faults |
|---|---|---|
| `regions` | Five nodes, 2+2+1, with round trips of 10, 60 and 70 ms. A real clock, with a day's cut | Random cuts of links and regions, one way or both, for up to 18 s. Thin links, paused relays, and kills of leaders and relays |
| `disks` | Four nodes with three replicas, MinIO, and over 70 days of a manual clock. Two constants differ, so that small tables of ids are saved | 11 power cuts of a node, eight of them of all four at once. Spoiled tables, a node lost to healing, an emptied disk, a paused MinIO, pauses and cut links. Last, a restore from the buckets |
| `peak` | Three nodes with a real clock. 250,000 packed attempts a second and floods, beside 40 JSON senders of a second token | Slow disks, a paused and a killed leader, a cut link, and power cuts of a leader and of all |

A power cut kills the node, shuts its own ext4 image down with no flush, and mounts it again. A file written just before with no sync was lost every time. As [on separate machines](power-loss.md), direct writes stay and no block is torn.

## The promises

| promised | check | parts |
|---|---|---|
| [1](../../docs/promises.md). An accepted click survives, and counts once | Each confirmed item is archived or billed. No id is accepted twice, or after it was confirmed | All |
| 2. A seal equals a recount | Totals and invoices equal the checker's own count, with no adjustment or mend. `verify` passes | All |
| 3. Entries never change | Two followers of the feed get each entry once, the same, and with no gap | `regions`, `disks` |
| 4. Dashboards only move forward | Each figure is the ledger after one publish, and none goes back. At the peak it lies between what was confirmed before its watermark and what was sent | All |
| 5. It refuses rather than errs | Nothing refused is stored, a minority serves nothing, and the cluster recovers by itself | All; the minority in `regions` |
| Backfills, verdicts, rules, credits, explanations, statements, downloads and tokens | Each answer fits the archive | `regions`, `disks` |
| [Packed clicks](../../docs/packed.md) get the results of JSON | The Java client and plain HTTP send the same ids | All |
| [Budgets](../../docs/guides/budgets.md) | Answers fit the lists of changes. Each invoice's overdelivery equals `budgets.py`, and so does a follower's pacing at the end | `regions`, `disks` |
| [Spend](../../docs/spend.md) as columns | The Java client's follower has the ledger's totals up to its watermark, across failovers. At the peak it has 39,961 ads | All |
| [Modest tokens](../../docs/internals/gateway.md#fair-shares) pass a queue, and change no count | They race the flood for its ids, void some, and put a dearer copy behind each click of their own | `peak` |
| [The beat](../../docs/internals/gateway.md#the-beat) only delays | Bursts of 40 writes begin and end it, and all are answered. Which length ran was not observed | `peak` |
| [Detours](../../docs/internals/routes.md), heartbeats included | Stamps and watermarks stay true on a real clock while they go round | `regions`, `peak` |
| Saved tables are only a cache | Files are cut, flipped, or replaced by older or foreign ones | `disks` |
| [Healing](../../docs/operations.md#when-a-node-stays-down) | A node is lost, its replicas move, and it is resumed | `disks` |
| Backups and offloading | The archive is read back from the buckets. A restore has the same seals and credits, and its oldest day verifies | `disks` |

Not covered: upgrades, growth, old or rolled-back disks, lost history, TLS, lossy links, the Kafka sink, the console, and tables of ids at their real size.

## Every run

| commit | part | archived rows | result |
|---|---|---|---|
| 9f200278 | The earlier check over regions | 181,887 | Kept |
| 9f200278 | `peak` | 26.1 million | Exact. Failed by the script's first mistake |
| 9f200278 | `disks` | 253,349 | Failed by its second and third |
| 75002abc | `regions`, twice | 233,293 and 211,391 | Kept |
| 75002abc | `peak` | 25.7 million | Kept. It confirmed 244,000 a second or more in every phase that offered the peak and had a majority |
| 75002abc | `disks` | 365,693 | Failed by its fourth. All other rules held |
| 75002abc | `disks` | 376,048 | Failed by its fifth. The same record keeps all 124 rules under the corrected checker |
| **e31449b9** | `regions` | 239,807 | **Kept:** 2.0 million facts, 14 faults of links, regions and leaders, two kills and 41 detours |
| **e31449b9** | `peak` | 31.5 million | **Kept:** 30,013,910 clicks billed to the micro. 21,259 modest clicks overtook the flood's. It shared its cores with `disks`, and reached 250,000 a second only through the kill and the leader's power cut |
| **e31449b9** | `disks` | 100,532 of the sealed days | **Failed** |
| **dd377c48**, seed 2 | `disks` | 322,982 | **Kept:** 2.9 million facts by 124 rules, and 76 seals |
| **dd377c48**, seed 2 | `regions` | 360,194 | **Kept:** 2.8 million facts, 18 faults of links, regions and relays, and four kills |
| **dd377c48**, seed 2 | `peak` | 31.5 million | **Kept:** 30,023,940 clicks billed to the micro. It held 250,000 a second or more in every phase until its flood reached its cap of 30 million clicks. So only the modest senders met the power cut of all nodes |

The last three had 8 and 12 cores, which other tests shared at first, and the same limits. A second reader went through the script's corrections, and found them right. The fourth also shortened the story's leap from 68 days to 66, and slowed its clock afterwards.

In the failed run the story had leapt 66 days. When the 128 s allowed for the seals were over, 69 of 73 days were sealed, and the next was being recounted. Asked about two minutes later, the cluster had sealed all by itself.
The other two parts and a whole test run had shared its four cores; with fewer beside it, the seals had taken 48 to 123 s. The script reads only sealed days' archives, so the record lacks the rows of the last 195 s of its load, and 29 further rules
failed. The first confirmed clicks that it misses are from the first unsealed day; the other failures were not traced one by one. `run.sh` now runs `peak` after the others, as it had at 75002abc, and no limit has changed.

In each of the first three `regions` runs one cut of a border lasted 18 s with no kill near it. Confirmations paused for at most 1.2, 1.7 and 2.5 s at any node, and counts for 2.6, 2.5 and 4.7 s. All three runs had the same seed, and so the same cuts.

## Found

- [A backfill that meets an expired locator restarts its replica](../bugs/replicas/2027-01-10-backfill-meets-an-expired-locator.md), in two runs. It is open.
- Up to 48 items a run were stored again as duplicates, some when a cut link delivered an 18 s old write. Each counted once.
- Two writes got their 503 after 5.6 and 6.1 s, where 5 s are promised, on overloaded cores.

## The script's mistakes

1. It took the Java client's status 0, for no node in reach, as a wrong refusal.
2. Its first step of the manual clock went backwards.
3. It restored onto ports that its own proxy held.
4. It allowed 90 s for a lost node to be resumed, while it paused or cut off some node every 5 s. The manual promises that after 30 s of answers, which each term of the control leader counts anew. Those faults now rest meanwhile, and it allows 60 s.
5. It called a retraction unmatched although a rejected void with its key had followed. [The manual](../../docs/counting.md#finding-a-voids-click) says "any void with its key", and so does the recount.

## Does it see faults?

| planted | seen |
|---|---|
| `faulty.sh modest`: a build confirms and drops a modest write that passes another in the leader's queue | Five rules of `peak` failed. Five clicks of 23 million were missing from one invoice |
| `faulty.sh nosync`: syncs do nothing | After the power cut of all nodes, their checkpoints were damaged, and the cluster didn't get ready. The run was stopped before its 150 s were over |
| `plant.py`: errors in a record | All seven that were tried, among them the three new ones for budgets and columns. The other 28 were last tried in [the check of tables](2027-01-10-check-of-tables-tickets-and-leaps.md) |
