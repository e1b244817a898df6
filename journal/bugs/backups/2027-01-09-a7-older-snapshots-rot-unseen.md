# Damage to an older snapshot showed only in a restore

A7. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** A file that only older snapshots need was damaged, and no backup noticed, not even with `--recheck`.

**Cause.** `Backup.scrub` went by the newest checkpoint alone.

**Fix.** After its pruning, a backup makes a second pass over the files that only the kept older snapshots need (`OlderSnapshots`), with a quarter of the first pass's share. Those include days that were offloaded since.
It leaves out the files that a restore rebuilds. It copies a damaged one again if a replica still gives it. Otherwise it names the file and the snapshot, and exits with 1, until either the file is back or the snapshot has gone.

**Not chosen.** One pass over all files: it takes as long as the folder is old, and the older snapshots are gone in days. To delete such a snapshot: it may be the only one from before a leap, and a copy of the file may exist.

**Limit.** A run that the cluster has merged away can't be made again, so this tells of the damage and seldom mends it.

**Test.** `KeptSnapshotsTest.damageThatOnlyAnOlderSnapshotSuffersIsNamedUntilItIsMended`, for a folder and a bucket.
