# A lost offloaded file holds each backup by hand up for minutes (open)

**Found by** the independent check of the operator's tools in 0.4.1, made by a model. By the code, [the fix](2027-01-09-restore-leaves-out-a-file-in-no-bucket.md) that backs such a file up brought it in.
It takes one offloaded file that no bucket has, and that the backup's folder lacks too. No data is lost, but the snapshot is late. Continuous backups went on as usual.

**The promise.** "If no replica has the file either, the snapshot stands, and the backup names the file and exits with 1. Each later backup tries again" ([backup](../../docs/backup.md#damaged-files)).
That page has a backup wait 2 minutes for a leader, and its time follow what is new.

**How it showed.** All replicas lost a file of a sealed day, and that day was then offloaded. `clickledger backup` printed `still trying: cannot read the offloaded ... (HTTP 503)` again and again.

| cluster | before the offloading | after it |
|---|---|---|
| One node | 31 s, on busy cores | 263 s, for 50 kB |
| Two nodes, grown to two shards of one replica. The folder had the parent's copy of the file | 5 s | 264 s. In another run, two backups were stopped after 180 s |
| Three nodes | A snapshot, and exit code 1 | No snapshot after 180 s, when it was stopped |

**The cause.** `ShardBackup.get` now asks the replicas for such a file. A replica asks the buckets, and answers 503. `HttpBackupSource.piece` goes through a client that repeats a 503 for 2 minutes.
The times fit two such waits for each replica. So by the code it is 12 minutes a file with three replicas, and four hours with the 20 files that the list may hold, in every backup.

**A possible fix,** not tried. Have a replica answer 404 if both buckets say that they lack the file, or ask only once for a file on the list of lost ones.

**The test** is `known-issues/operator/lost_offloaded_file_hangs_backup.py`, with three nodes. With `--control` the file is lost too, but its day is not yet offloaded. It has none in Java.
