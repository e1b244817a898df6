# A restore after 30 h bills every click and credit once

An independent check by a model, on real nodes and a very busy machine, with MinIO. It found two bugs: [a restore leaves out a file that only its backup has](../bugs/backups/2027-01-09-restore-leaves-out-a-file-in-no-bucket.md),
and [one cut answer still ends a restore](../bugs/backups/2027-01-09-cut-404-ends-a-restore.md).

## The drill

Three nodes had continuous backups and two buckets for offloading. libfaketime shifted their wall clocks, and a proxy signed their calls to MinIO anew. Three senders sent clicks, repeats, voids and credits,
with 5% of the clicks up to 6 h late. The load was light: under 2,500 clicks a second, in bursts on a few of the days.

1. The cluster lived 69 days, grew from one click shard to two, offloaded days from before and after that, and grew to three.
2. The backups' bucket went down. The cluster confirmed more, passed a cut 2 h later, offloaded one more day, and was destroyed.
3. It was restored 30 h later. The bucket gave 503 for 4 s of every 20, and otherwise refused, dropped or cut about a quarter of the calls.
4. The senders replayed the gap and their backlog, while the time was moved in three steps as the manual says. Then the gap was accepted. Meanwhile 8% of the calls to all buckets failed.
5. The lines and credits of all 71 sealed days were compared with the senders' own record, by advertiser, ad and day of service.
6. The new cluster was killed and restored from its own backups, and the comparison was repeated.

| run | clicks sent | voided | billed | credits sent and billed | rejected items | differences, after each restore |
|---|---|---|---|---|---|---|
| At 7f3c0cd4 | 120,800 | 2,217 | 118,583 | 739 | 0 | 0, 0 |
| At 254e945b, with a node killed before the disaster and one in the replay. One restore ended by the second bug and one was killed, and both were run again | 117,000 | 2,160 | 114,840 | 720 | 0 | 0, 0 |

In each run six exports were verified, of offloaded days and of the day of the gap. `clock --confirm` waited up to a minute for the second and third steps.

## What else held

Each row is one run.

| what was tried | what was seen |
|---|---|
| All three cold disks were away when a day became due | Offloading waited. With the disks back, the file was uploaded and the day verified |
| All replicas had lost a file of attempts. After its day was offloaded, a copy was put on one node | It was uploaded, `status` passed, and the day verified |
| Three running nodes lost a manifest, and its day then became due | It was made again, the day was offloaded whole, and a restored cluster verified it |
| A grown cluster's backup lost two inherited manifests, or two of the child's own, or all ten. The days had voids, a backfill and carried files. Each restore ran twice | Each time the next day sealed, and `status` passed |

## The changes to existing tests

| commit | test | verdict |
|---|---|---|
| 75a42394 | `AgedBackupTest`, `StoringReplicaTest` | Stricter: the expected failures must now pass, and the checkpoint must arrive |
| 75a42394 | `BackupAudit`, `BucketAnswersTest`, `S3FaultsTest`, `RolesTest`, `SimulatedBackupSource`, `formats/4.txt` | As strict. The audit wants the exact numbered names, and allows one more kind of progress note |
| beba13a1, bef53d9c | `OffloadReaderTest`, `RecountServiceTest` | As strict. The refusal that is no longer asserted was the bug |
| 79dbb019 | `OffloadSimulationTest` | Stricter for the full bucket. The lost file is now deleted, where its link was broken. That is right, and the old fault has its own test |
| 9c39b435 | `OffloadSimulationTest` | As strict, but no longer offloads a day that has lost only its manifest |
| 9c39b435 | `LostOldFilesTest` | **Weaker in one point.** It dropped the assertion that `status` says what a lost manifest costs, and no other test has those words of `Diagnosis`. It needs a case whose manifest can't be made again |
| 9c39b435 | `LayeringTest` | Looser on purpose, by one class: `DayRebuild` may list a shard's folder |
| 43d15f3e | `RestoreIssuesTest`, deleted | **Narrower.** It read the output of `status` on a real node. Its successor in `AbsentFilesTest` reads simulated nodes' reports |

## Not tried

The newest snapshot's age at 250,000 attempts a second, a backup whose lease runs out, more lost files than the scrub's list holds, offloaded ledger runs, a low disk, and A29, which is still open.
