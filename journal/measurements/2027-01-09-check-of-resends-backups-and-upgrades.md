# The check of resends, backups and upgrades

An independent check of 0.4.1 at 0594ce58, made by a model in about 40 minutes. It ran real nodes with manual clocks, on four cores of a busy machine. The buckets were MinIO.

## Finds

| find | runs that showed it | control |
|---|---|---|
| [A resend bills six kinds of id wrongly, and lists none](../bugs/voids/2027-01-09-resend-misplaces-voids.md) | Two of the script, and two comparisons of 3,000 ids | The same loss without the triggers is billed rightly |
| [A lost offloaded file holds a backup up for minutes](../bugs/cold-storage/2027-01-09-lost-offloaded-file-holds-a-backup-up.md) | Four, on one, two and three nodes | Before the offloading, the same backup takes its snapshot |

## What held

Each ran once.

| trial | result |
|---|---|
| An offloaded cluster of 0.4.0 was upgraded node by node under load, taken back, and upgraded for good. It grew from one to six shards meanwhile | 59,230 clicks and all credits were exact, with no mend or adjustment. 0.4.0 restored a backup of 0.4.1 from before the finish |
| One node of three was down, beside one of each release, and beside a rebuilt one. After the finish all three disks were replaced, and nodes were down again | Counts, backups and seals went on each time, with no mend |
| Both releases backed up in turn into one prefix, 12 times before the finish | 0.4.0 restored all five snapshots that were left. After the finish, its backup exits with 1 and changes no snapshot, but says only `Unrecognized property "numbers"` |
| A resend after a growth from one to three shards, again after one to four, and one of a parent's and a child's lost rows | 111 of 6,000 ids differed and were not listed, which is the first find. None of the 51 that were printed seemed to come from a growth |
| 20,000 lost credits and charges, of which a sender had repeated 1,000. Rules were made, retracted and made again in that history | Each credit was billed once. The list asked for no retracted rule |
| A backup was paused for 11.5 minutes under load, so that its leases ran out | It began its last round again, and the restore had all 180,960 clicks |
| A rule failed on 500,000 bursts beside three others. After a restore, it and two more were retracted in the gap, three were made, and a node and a shard were added | The invoices were exact, and the day verified |
| A cluster lost a file, grew onto a new node, and borrowed an index. It was restored from a folder with the parent's copy, before and after the offloading | The child got the file, days sealed, and the old day verified. From a folder without it, a void stopped the seal, which is a known issue |
| An offloaded cluster grew while a node was killed, and rebuilt a node while both buckets gave 503. It aged 350 days and grew again, with a backup at each step | No mend. The restored cluster verified all ten days that had clicks, sealed and grew |
| A restore met 12 s of 503 or 429 from its first call on, or an empty 404 for each key's first read | It went on. A wrong bucket or prefix ended it within 4 s |
| A node on a heap of 136m grew to two shards, and then started on 100m | The growth was allowed, and the start only warned |

## Changes to existing tests

| commit | test | verdict |
|---|---|---|
| 05fd0396 | `BelievedLeaderTest` | Stricter on what is shown. **Weaker on purpose in one point:** a click no longer has to show while the followers apply nothing. A new test demands that with any one node down |
| 05fd0396 | `CrashAtEveryStepTest`, `SpreadingStateTest` | The same assertions. Their timing changed: each now waits for its case, and the second fails if that never comes |
| 05fd0396 | `DigestTableTest`, `ShardFolderTest`, `UnconfirmedValueTest` | As strict, or stricter |
| 98c6ad86 | `CreditLedgerTest` | As strict. The refusal is still demanded before the finish, and the reversal after it |
| 94e6baa6 | `OffloadSimulationTest`, `OffloadTest` | As strict. A set-up moved into a method, and a comment changed |
| d52e6df2, a8304d64, 24c222e5 | `ResentRowsTest`, `TokenTableTest`, `RuleMemoryTest`, `RecountServiceTest`, `ModelRecount` | Only new arguments and results |

## Leads

- The list says "create the rule again" for a request that had been refused with 400, and its folder stays until it is discarded. That showed once.
- A restore exits with 1 if the bucket's very first answer is cut. The manual promises tries only once the bucket has answered.
- A backup calls a child's inherited file lost, though its folder has the parent's copy.
- By the code, the list of 20 lost files counts a file once for each shard that has inherited it.
- Only read: the reversal of a credit that was entered twice, which no fault from outside brought about, and the reset admin token.
- Not run: offloaded ledger runs, a real clock, five nodes that each hold a part of a lost history, and a second opinion beside a borrowed index.
