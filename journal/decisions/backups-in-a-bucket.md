# The cluster backs itself up to a bucket, with no lock

**Problem.** The recovery point was whenever someone last ran `backup`, into a folder. And a restore that took over a day made the senders' backlog `too_old`.

The backup that existed was already consistent and incremental, and wrote through `BlobStore`. So the bucket is one more store, and the control shard's leader runs that same
backup every 90 s. No log is shipped: senders can repeat two minutes.

## Two writers

A folder has a file lock. A bucket has none, and a deposed leader may go on at any later moment, in the middle of its pruning.

| option | verdict |
|---|---|
| A lease, in the bucket or in the control shard | It doesn't stop a writer that was paused past it. A delete can't be made conditional on another object |
| Delete files only after a day | Safe if clocks are, but it keeps every level of every merge for that day |
| **Make each step safe at any later time** | Chosen. It needs no clock |

1. A backup commits as number N + 1, where N was the newest *when it began*, with a conditional write. So each snapshot began after the one before it was committed.
2. Before a backup copies a checkpoint's files it notes them, under the number M of the snapshot that is newest then. Pruning leaves that note alone until snapshot M + 2 exists.
   That one began after the checkpoint was taken. So a noted file that it lacks is gone from the cluster, and deleting it is right however late that happens.

`BucketBackupTest` pauses a backup at random calls, and runs up to three others meanwhile, on a bucket that fails before or after a call's effect and flips bits. Without rule 2,
one schedule of 24 ended with a snapshot that lacked three files.

Rule 2 assumes that a file which a later checkpoint lacks never returns. A replica whose merge trails the others' by several snapshots breaks that, but does harm only
if a second backup prunes at that very moment. So since format 4 [no name is used twice](../bugs/backups/2027-01-09-a8-late-delete-spoils-a-snapshot.md).

## Who knows the last snapshot's age

The sketch logged it in the control shard. Each node now reads it from the bucket every 20 s. That needs no stored state. The node also tries a conditional write, so keys that are wrong or may only read show before it leads.

## The interval

Each backup ends a segment in every click shard. At 60 s that is 1,440 a day, against about 720 at the average rate with no backups. At 120 s the loss could pass two minutes. So it is 90 s.

## Reading back

A folder's backup reads 16 times what it copied. At the peak that would be 180 MB/s out of a bucket, billed. A bucket's is read at the rate at which it is written.

## The restored cluster's time

Writing the file `clock` during `restore` was the first idea. But a node that is started without its restore would run on the wall clock, and the others would follow it.
So the snapshot's time is in the cluster's definition, and any node with no saved time starts from it.

That was not enough. The manual lets the senders' tokens in before it turns to the gap, and live clicks then pull the time forward. After 40 h the gap's clicks were `too_old`,
although the old cluster had confirmed them. `status`, the alert and `clock` all advised a confirmation, with the same result.

| option | verdict |
|---|---|
| A warning in the manual | It had one, after the step that did the harm |
| No leap until the gap is accepted | A restore of 20 minutes would refuse live clicks until every sender has replayed |
| **The same, only if the snapshot is over 12 h old** | Chosen. That leaves 6 h for late clicks and 6 h for the replay. Accepting the gap is the way out, so there is no new option |

Each node asks the control shard after its start. A flag in the heartbeats would have needed a format, and a place on disk.

## Which snapshots stay

Five snapshots at 90 s span six minutes. So a rehearsal beside the running cluster lost its snapshot midway, and reported the pruned files as damage. A restore can't pin
anything, since its keys may only read. So a bucket also keeps the last snapshot of each of three days, which covers a restore of 40 h. Archive files are shared, so by estimate
that costs three more copies of the id index and of the ledger's recent runs.

## A leak that the test found

A backup noted its files and paused. Others used up that note, and then it stored one of the files, which nothing named any more. Our first guess was that the test was too strict.
A backup that finds itself overtaken now notes what it stored again. If it crashes before that, those few files stay.
