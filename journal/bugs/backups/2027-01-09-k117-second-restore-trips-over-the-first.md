# A second restore tripped over what the first had left

K117. **Found by** the independent checks of growth and of backups, restores and offloading, made by a model, on 0.4.0.

**How it showed.** Nodes were restored from a snapshot of after a growth, and then, before they started, from one of before it. The cluster was healthy, but its next growth never ended, and after that no `nodes remove` did.
Separately, `restore --dir` of a snapshot with offloaded days couldn't be repeated: it said that the folder "holds a cluster already".

**Cause.** A restore wrote its own files over whatever the folder held, and deleted only the checkpoints of its own shards. So a later shard stayed and couldn't be founded again. So did later files of
its own shards. `EarlierAttempt` had its own list of a restore's names, which lacked `offloaded`.

**Fix.** A restore deletes what a restore wrote for any shard that this node doesn't found. It renames each of its own shards' `files` to `files.earlierN`, and fills a new folder.
A file that is sound there is linked in, and any other is fetched. The earlier folders go before the checkpoint is written. That also ends [K116](2027-01-09-k116-restore-gives-up-at-one-fault.md),
and replaces the sweep for links into an abandoned cold folder. `EarlierAttempt` takes the names from the code that writes them.

The reading that guards an earlier restore now skips the files that will be kept, and is left out if that restore was for the same cluster, and so of the same snapshot.

**Not chosen.** To list the folder and delete what the snapshot lacks. That needs all names in memory, and a restore holds only one day's.

**Limits.** A cold file that is kept is copied once more, from the cold disk to itself. `restore --dir` goes on only from an unfinished run with the same options; otherwise it makes a new cluster from nothing.
A cluster that 0.4.0 already founded with such a shard is not mended.

**On real nodes.** Both scripts pass, with their controls. The rehearsal's was changed to fail the first restore with 403, since a restore now waits out its 503 for ten minutes.

**Tests.** `SecondRestoreTest`. Its cases for the later shard, the sound file and the offloaded days were marked as expected to fail before.
`BackupAndRestoreTest.aDamagedBackupLeavesAnEarlierRestoreWhole` demanded a refusal even where the folder has a sound copy of the damaged file. Its `--config` half now uses a folder without one.
