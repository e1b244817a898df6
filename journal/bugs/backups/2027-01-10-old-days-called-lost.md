# A backup called old days lost that a former voter still had

**Found by** reading the code, and then shown in the simulation. All three voters had begun with their recent days, and the last copy of the old ones was on a node that was down and no longer voted.
A backup whose folder lacked an old archive file took its snapshot, and named that file as lost. One into a new folder gave up, saying that no replica had a sound copy.

**Cause.** A file was lost once every voter lacked it. Repairs and offloading had learnt that this holds only once a voter has had the old days, and the backup had not.

**Fix.** Backups and offloading share one rule, `ShardsBackupSource.witnesses`. Such a backup now fails, as it does while the only voter with the file is down. A folder that has the old files already is not held up.
If they are gone for good, [the runbook](../../../docs/runbooks.md#olddaysstuck) has them count as lost.

**Test.** `RecentDaysFirstTest.aBackupCallsNoFileLostThatAFormerVoterMayHave`.
