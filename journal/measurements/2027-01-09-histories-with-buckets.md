# Clients' histories beside backups, offloading and growth

An independent check of under an hour, made by a model, on unchanged real nodes at ab56a95c. It took the load and the checker of the last check of histories, which tie every answer to the
raw archive by over 100 rules. It added MinIO, continuous backups, offloading, added nodes, leaps of the manual clock, and restores in the middle of a record. Before each restore the
writers stopped until two more snapshots were taken, so that nothing might be lost. Up to four clusters shared five cores, so the rates were low.

## Finds

Both came from reading, and were then shown on real nodes, twice each, with a control that passed.

- [Each backup asks the bucket for every file of 62 days](../bugs/backups/2027-01-09-backup-asks-for-every-old-file.md).
- [One lost file stops all offloading](../bugs/cold-storage/2027-01-09-lost-file-stops-offloading.md).

## What ran

| run | load | result |
|---|---|---|
| 347 days with backups every 3 s, cold and offloaded days, a growth to two shards, two restores of the grown cluster, 6 kills and 18 pauses or cuts | 6,026 requests, 36,364 archived rows | All 334,730 checks held |
| 364 days with backups every 5 s, cold and offloaded days, and three hand-overs after the 220th day. 4 emptied disks, 4 old disks or images, 5 kills of one node or all, and 56 pauses or cuts | 20,414 requests, 80,049 rows | All 809,845 checks held, but for notes on logged errors: old disks that were found out, and one lead below |
| A real clock with a cut, backups every 2 s, five hand-overs, an added node, a kill, and 13 pauses or cuts | 257,779 rows in 80 s, or 3,200 a second of the 9,000 offered | All 1,869,050 checks held. `status` knew of no snapshot while the load ran, which may be A10 |

One node with offloading grew by a shard on its eleventh day, and lived for 275 days. The shard dropped its six oldest inherited days. Four old periods' seals, conflicts and unmatched verdicts stayed
the same, also after a restore. The restored cluster sealed a new day, and the shard's first two exports verified. That ran once, with no faults.

A node of 265 days grew by a shard, which inherited none of the oldest days. Its backup then lost that shard's oldest locator. The restored cluster took clicks; whether it rebuilt the file was not checked.

Three earlier starts failed in the check's own set-up. In one, a restored cluster found no leader behind the check's proxy. It served at once without the proxy, and the fault didn't return once the proxy waited for its ports.

## Leads

- By the code, an added shard that lacks old days can't rebuild a locator of its oldest day. `SealedFiles` doesn't count a locator as sealed, so no snapshot would be taken until it expires.
- By the code, any backup ends the one hold on batches that a shard has. So continuous backups may spoil each long round of a backup by hand, even into a prefix of its own.
- While a cluster sealed a backlog of days, backups gave up with "a period was sealed meanwhile". That was seen only on a manual clock.
- A click shard's checkpoint took 521 KB with 1,000 segments in its open day. Continuous backups end 960 segments a day, which brings K102's limit nearer.
- In the run of 364 days, whose seals lagged by over 62 days, a node logged "Rule N cannot be reviewed after a mend", for a search past the 62 days. A copied checkpoint asks for a review too, and a leap of the clock probably overtook it.
- After a kill, `status` said for some seconds that a node which was catching up had "missing or damaged files".
- Not tried: offloaded ledger runs, a bucket that fails under this load, removed nodes, and reads by id over the 60,000 locators that two months of continuous backups leave.
