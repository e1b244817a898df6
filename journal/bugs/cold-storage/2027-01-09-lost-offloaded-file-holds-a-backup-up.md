# A lost offloaded file held each backup by hand up for minutes

**Found by** the independent check of the operator's tools in 0.4.1, made by a model. By the code, [the fix](../backups/2027-01-09-restore-leaves-out-a-file-in-no-bucket.md) that backs such a file up brought it in.
It takes one offloaded file that no bucket has, and that the backup's folder lacks too. No data is lost, but the snapshot is late. Continuous backups went on as usual.

**The promise.** "If no replica has the file either, the snapshot stands, and the backup names the file and exits with 1. Each later backup tries again" ([backup](../../../docs/backup.md#damaged-files)).
That page has a backup wait 2 minutes for a leader, and its time follow what is new.

**How it showed.** All replicas lost a file of a sealed day, and that day was then offloaded. `clickledger backup` printed `still trying: cannot read the offloaded ... (HTTP 503)` again and again.

| cluster | before the offloading | after it |
|---|---|---|
| One node | 31 s, on busy cores | 263 s, for 50 kB |
| Two nodes, grown to two shards of one replica. The folder had the parent's copy of the file | 5 s | 264 s. In another run, two backups were stopped after 180 s |
| Three nodes | A snapshot, and exit code 1 | No snapshot after 180 s, when it was stopped |

**The cause.** `ShardBackup.get` asks the replicas for such a file. A replica asked the buckets, and answered 503. `HttpBackupSource.piece` goes through a client that repeats a 503 for 2 minutes.
The times fit two such waits for each replica. So by the code it was 12 minutes a file with three replicas, in every backup.

**The fix.** A replica that is asked for a copy answers "not found" if both buckets answer, and neither has the right bytes. Queries and exports still get 503. The first version gave exports 404 too, which `OffloadTest` caught.
While a bucket is away, the replica can't know, so a backup by hand still waits for such a file.

**The test** is `OffloadSimulationTest.aReplicaSaysThatAnOffloadedFileIsLostOnlyIfBothBucketsDo`, which was not run without the fix.
The finder's script then passed on three real nodes, with and without its control, each in under a minute, and is deleted.

The wait while a bucket is away costs only time, so [the manual](../../../docs/backup.md#damaged-files) states it, and it has left the known issues.
