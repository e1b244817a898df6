# Each backup asked the bucket for every file of 62 days, one at a time

**Found by** the independent check of clients' histories, made by a model, from reading the backup's code. It takes plain use.

**The promise.** "A backup's time follows what is new since the last" (`docs/backup.md`). Continuous backups rest on that: a lost cluster
loses at most 90 s plus the time of one backup.

**How it showed.** A cluster was backed up to MinIO, took one click, and was backed up again through a proxy that adds 20 ms to each request.
The second backup copied three files each time. The cores were overloaded, so the counts say more than the times.

| segments in the shard | requests | of them, `HEAD` of a locator | time |
|---|---|---|---|
| 10, in a sealed day (the control) | 109 | 11 | 11 s |
| 400, in a sealed day | 890 | 401 | 43 s |
| 1,000, in the open day | 2,083 | 1,001 | 58 s |

The rest is arithmetic, and was not run. A shard with any traffic ends a segment every 10 minutes, so it has at least 8,900 locators after 62 days.
At the average load on three shards it has about 45,000, and each continuous backup ends one more segment. At 20 ms that is 3 to 15 minutes a shard.
`NodeBackupSource.forEach` takes the shards one at a time if there are fewer than eight, and otherwise up to four. So a cluster that is two months old can't keep
its interval, `BackupBehind` fires for good, and a lost region loses many times 90 s of confirmed clicks. The earlier trials had either a young cluster or a local folder.

**The cause.** `ShardBackup.buildOn` takes the last snapshot's word only for its parts, the days' manifests. Locators, verdict runs, ledger runs, statements and the open day's
archive files are listed directly. `ShardBackup.copy` calls `BackedUpFiles.has` for each in turn, which is one `S3BlobStore.sizeBytes`. It does the same for every
archive file of the 16 days whose turn it is, which is over 20,000 more at the average load.

**The fix.** A backup takes the last snapshot's word for every file that it lists, but for those noted as lost (`LastSnapshot`). It asks for a sample that moves on with the snapshot's number: eight files for each new one,
and at least 32, both of those that a restore rebuilds and of the others. Of each of 16 days it asks for as many as are new, and at least eight. One file that is gone makes it ask for all of that kind, or of that day.

With 400 segments the check's script now counts 138 requests where it counted 890, and 32 for locators where it counted 401.

**The cost.** One file that is deleted from the folder by hand used to come back with the next backup. It now does when the sample or the reading reaches it, or with `--recheck`.

**Tests.** `AgedBackupTest.aNightCostsLittleMoreForOldFilesOutsideTheDaysParts`, which was marked as expected to fail, and `oneOfThemThatIsGoneMakesItLookForAllOfItsKind`.
