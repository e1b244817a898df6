# Backups read their old files, and a restore goes on without one

## The problem

All snapshots of a folder share their old files, and no backup read them again. A script flipped one bit in an archive file. Six later backups
exited with 0, and then no snapshot restored, because a restore stopped at the first bad file. That is found on the day when the cluster is gone.

## How much each backup reads

At 25,000 attempts a second a folder grows by 80 GB a day, to 145 TB in five years. The figures below are computed from that, not measured.

| option | a nightly backup at five years reads | a whole pass | |
|---|---|---|---|
| Everything, as `--recheck` does | 145 TB | never ends in a night | |
| A thirtieth | 4.8 TB | 30 days | Its cost grows with the cluster's age |
| The 16 days whose sizes it already looks at | 1.3 TB | 115 days | A backup every two minutes would read as much each time |
| A fixed 1 GB a shard | 10 GB | 40 years | |
| **16 times what it has just copied** | 1.3 TB | 115 days | Built. The cost follows what is new, however often backups run |

A floor of 64 MiB a shard keeps an idle cluster's pass going, and checks a small folder whole each time. A file counts as at least 256 KiB, for its seek.
The reading follows the snapshot, so it doesn't delay the recovery point. The place is stored in `scrubbed/`, in the record that a replica's scrubber uses.
The snapshot's number would need no file, but can't say where a share of varying size ended.

## What a restore goes on without

A node that has lost a file on all replicas serves the rest, and a restore now does the same for files of sealed periods, and for those that follow from the archive.

To go on without *any* file lost. A cluster that lacks part of an unsealed day can never seal that day or any later one, so an older snapshot is better.
To refuse whenever some older snapshot does without the file lost too: it gives up a night's clicks for an index file that can be rebuilt.

A restore that would replace an earlier one still refuses, since the earlier one may hold the last sound copy.

## What I had overlooked

A cluster that was restored without a file could never be backed up again, because a backup needed every file. The same held for any cluster that had lost one. So a
backup now also goes on without a sealed period's file, names it, and exits with 1. It does so only if every voter says that it lacks the file while its
checkpoint still needs it: replicas also lack a file that they have just merged away.

That let pruning delete the only copy of a lost file's content. The file was made from others, such as smaller runs, which an older snapshot still held, and three nights later
that snapshot went. So pruning keeps the last snapshot that does without each lost file. To stop pruning altogether would fill the disk, since a loss may last for ever.
The losses are noted before the snapshot is written, because the next backup prunes before it copies. `LostOldFilesTest` has the story.

## What is left

One node was restored six times, each without one file of a sealed day: an archive file, a locator, a run of histories, a ledger run, a statement and a manifest. Each cluster took clicks,
and five sealed the next day. The one without the manifest of four days before did not, since the recount reads it. A cluster that loses that file on all replicas waits likewise.
Nothing makes a manifest again from its day's files.

## Tests

`AgedBackupTest.eachBackupReadsAShareOfTheOldFilesUntilAllRotIsGone` and the two after it. `BackupAndRestoreTest.theNextBackupMendsRotAndARestoreGoesOnWithoutASealedDaysFile`
runs the whole story on real nodes, up to the next seal.
