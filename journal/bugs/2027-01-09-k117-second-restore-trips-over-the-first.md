# A second restore trips over what the first has left (open)

K117. **Found by** the independent checks of growth and of backups, restores and offloading, made by a model, on 0.4.0.

**How it shows.** Nodes were restored from a snapshot of after a growth, and then, before they started, from one of before it. The cluster was healthy, but its next growth never ended, and after that no `nodes remove` did.
Separately, `restore --dir` of a snapshot with offloaded days can't be repeated: it says that the folder "holds a cluster already".

**Cause.** `DiskLabel.assignForRestore` deletes only the checkpoints of the new snapshot's shards, so a later shard of the first stays and can't be founded again. `EarlierAttempt.DATA` doesn't know the file `offloaded`.

**Suggested fix.** Have a restore delete every shard's folder that its snapshot lacks, and take the names of a restore's files from the code that writes them. A group that owns no ids should hold up no removal. It has not been tried.

**Test.** `RestoreIssuesTest.aSecondRestoreRemovesTheFirstOnesLaterShards` and `aRehearsalWithOffloadedDaysCanBeRepeated`. The second makes the file itself, in place of offloading.
