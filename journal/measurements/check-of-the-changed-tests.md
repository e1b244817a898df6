# The check of the tests that changed since 0.4.0

A model that wrote none of these tests read each one's diff from 483bcf3a to 0594ce58. Where a stated rule had replaced the old behaviour, it asked whether the test demands exactly that rule.

**Eight were weaker, and are mended. The product passed each mended test.** One eased check, the wait for a snapshot, hid a fault that was still there.

## Verdicts

"Seen to fail" means with the named bug put into a copy of the product.

| test | verdict | what was done |
|---|---|---|
| `RecycledRecoveryTest` | **Weaker.** Garbage in the last sync is rightly no longer damage. But torn writes with only old sectors had become a matter of chance, and one bound could not fail | Each subset runs with and without garbage. A spoilt last sync must leave all earlier entries |
| `LogRecoveryTest` | As strict, by the rule for torn sectors. A sector with no records still earns no excuse for a lost tail | |
| `BackupAndRestoreTest` | **Weaker.** It no longer repeated a restore for the same cluster from a damaged backup | That repeat must succeed, and leave the shard's files as they were |
| `SpendRouteTest` | As strict, by the new size of cursors. The widest, with digests of three bytes, goes through the real server's request line | |
| `NodesCommandTest` | **Weaker.** Its node always told the same run, so a command that vouched for the next boot passed | The node starts again after each word. Seen to fail if each try reads the run anew |
| `LayeringTest` | **Weaker** by `DayRebuild`, which could have listed the folder at every repair | `LostHistoriesTest.theyAreMadeAgainWithNoListOfTheFolder`. Seen to fail if it always lists |
| `BackfillGatewayTest` | **Weaker**, since only format 3 had a notice that fails | `RuleLifeTest.noBackfillIsStoredWhileTheRulesCannotBeTold`. Seen to fail if the leader goes on |
| `UpgradeIssuesTest`, now `UpgradeFrom030Test` | **Loose.** It took a 500, or a shard's 503 for an unfinished upgrade. `RollingUpgradeTest` still finishes by the command | It takes only 200, 429 or 503, with no word of the upgrade |
| The SQL of `explain.md`, moved to `GrownClusterTest` | **Weaker.** That query no longer ran on a grown cluster | It must list each of 72 clicks once. Seen to fail with the earlier script of `audit.md` |
| The `status` of a shard that can't start, moved to `AbsentFilesTest` | **Weaker.** It no longer read a real node's `status` | `LostOldFilesTest.statusNamesTheLostFilesThatKeepAShardFromStarting`. Seen to fail without its fix |
| `LostOldFilesTest` | As strict since 6a52c32b | |
| `Writers.checkUnread` | Mended by dfe5ed2c: it takes a void that was unsettled when the attempt was sent. A void that was once `pending` still excuses its id for the rest of the run | |
| `PlantedBugTest` | As strict, and rests on no lucky seed. The forced schedule caught its bug with all of 40 seeds. From seed 5,000 on, each other bug fell four times within 14 seeds, and has 1,000 | |
| `HandOverTest` | As strict. The same schedule also serves an expected failure | |
| `SimulatedBucket` | Stricter: small reads flip bits too | |
| `ForgedExport`, `FixtureTest`, `Release`, `Machines`, `Scenario` | As strict: additions and new names | |
| `RollingUpgradeTest` | The same steps and seeds from 0.3.0, and now from 0.4.0 too. From 0.4.0 it tries no request that waits for the finish | |
| `SetAsideAudit` | Stricter. A word excuses only the last write before it, and an unreadable item needs a bad disk | |
| `TrustingOperator` | Stricter. It vouches only where [the rule](../../docs/internals/forks.md#what-they-cost) says that a shard waits | |
| `Trigger` | As strict. A value that was discarded unseen strikes again, and must then be found | |
| `ForgottenRosterTest` | As strict, under a truthful name. `ShutOutTest` shows that the command remembers the id | |
| `BelievedLeaderTest` | Stricter. Output now waits for a majority, and it demands both the wait and its end. Its cases of the recount need a wrong figure to correct, so they must change when its known issues are fixed | |
| `SpreadingStateTest`, `CrashAtEveryStepTest` | As strict. Each waits for the step that it needs, and still fails if that never comes | |
| `TokenCacheTest` | As strict, by the new rule: all tokens at 50 s, only clicks at 60 s, and none after an hour | |
| `FakeCluster`, `ConnectionTest`, `FairShareTest` | As strict. Writes had no such deadline before, so 10 minutes changes nothing. But no test held the real limit | `WriteDeadlineTest` holds it to 4.5 s |
| `CreditLedgerTest` | Stricter. Format 3 still refuses the repeat, and format 4 must reverse it | |
| The independent check's wait of 180 s for a snapshot (12b4d9b5) | **Weaker, and not mended.** That rig is not in the repository. `SlowBackupTest` shows that a slow backup ends, but no test bounds a snapshot's age under load | Measured below, with no wait |

## Later changes

Another model, which wrote none of these, read them at ff6f3e49.

| test | verdict | what was done |
|---|---|---|
| `FormatOneTest` | As strict. The removed lines are now `ofFormatOne`, with the same seed, roster and three nodes. No assertion changed | |
| `LostSealTest` | As strict. The removed lines are now `withLosersOf`, with the same disks and shards | |
| `UnreadableHistoryTest` | As strict. The removed lines are now `cutAWriteShort`, with the same waits and times. Its new expected failure still demands the list's "nothing need be lost" | |
| `LastRelease`, now `Release` | As strict. It builds 0.3.0 from the same commit, and skips only where it did, in a copy without the history. Its users keep 0.3.0 and their seeds. `RollingUpgradeTest` leaves out two refusals from 0.4.0 alone, which has those features | |
| `StoringReplicaTest`, in 22a209f8 and 1df96aab | As strict. Two equal copies of the steps and assertions became one method | |
| `ConsoleMoneyTest`, in place of the script for [a hidden refusal](../bugs/console/2027-01-10-console-hides-a-refused-credit.md) | **Weaker.** It never pressed *Understood* before the second entry, and its entries differed only in the ad. Its two tests of the checksum passed with one of only the amount and the ad | `norForOneThatDiffersInAnyOtherFieldOnceItsNoticeIsUnderstood` presses it, and varies the kind, each reason and the day. All four cases failed with that checksum, and passed five times with the product's |

## The newest snapshot's age, with no wait

Three nodes, MinIO and `load --rate 100000` shared three cores for 150 s, with `backup.interval=10s` and no fault. The metric was read every 2 s.
Other work ran on the same cores, most of it in the first pair.

| pair | build | confirmations' p99 in the last 5 s | snapshots | greatest age | age at the end |
|---|---|---|---|---|---|
| Overloaded | 9a30332f | 32 s | 2 | 135 s | 135 s |
| | 0.4.0 | 100 s | 4 | 68 s | 33 s |
| The load kept its rate | 9a30332f | 16 ms | 9 | 57 s | 10 s |
| | 0.4.0 | 85 ms | 9 | 39 s | 15 s |

So the leases had not ended the fault: on overloaded cores, no snapshot appeared for minutes. [A cause was found and fixed later](../bugs/backups/2027-01-10-each-move-of-the-lead-ends-a-backup.md).
The greatest age was higher than 0.4.0's in both pairs. Two pairs on shared cores can't show whether that is chance.

## A moved replica's cold files (K35)

Its script had stopped setting the case up. Its clicks all had one source, and the new replica had all 16 days' files within seconds, with no copy of a checkpoint in its log. It seems that the leader's log had become too small to be trimmed.
With 24,000 clicks a day, each with a random source, and `copy.rate=600k`, the replica copies a checkpoint and 33 MB of cold files again:

| run | the most of the cold archive that the data disk held |
|---|---|
| 0.2.0, which has the bug | 93% |
| 0594ce58 | 18% |
| 0594ce58, with an emptied disk in place of the move | 18% |

## The fixture of format 4

`write-killed.py mended` wrote `format-4-mended` with 0594ce58. It has seeds in files, a logged link, a noted copy, `seen-by-run`, marked cursors of the feed and of spend, and a pruned bucket with numbered files.
Its two tests passed seven times, mostly on busy cores. They failed with another digest in cursors, and with other names in the bucket.

It lacks a rule's further round and a reversed credit, for which no way with the unchanged programs was tried. Only `GoldenTest` holds those.

## Duplicates

`SendingIssuesTest` had one case left, which joined `OddRowsTest`. The console's tests share only annotated fields and a few lines of set-up, and stay as they are.
