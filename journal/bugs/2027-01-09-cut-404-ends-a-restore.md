# One cut answer, or throttling at its start, still ends a restore (open)

**Found by** the independent check of offloading and backups, made by a model. It is the rest of K116. One of six restores from a bucket that resets and throttles ended at its start. Nothing is lost, and a second run works.

**The promise.** "Once the bucket has answered, a restore tries each call for 10 minutes if it is throttled, cut off or refused for expired keys" (`docs/backup.md`).

**How it shows.** A restore asks for `NUMBER.asked`, which today's snapshots don't have. If the body of that 404 is cut off, it exits with 1: "cannot use s3://backups/main/000001.asked: … Status Code: 404".
It also exits with 1 if the bucket answers its first five calls with 503. Each showed in 2 of 2 runs. A cut answer for the snapshot itself passes, and so do five 503s from the second call on.

**The cause.** With no body to read, the client gives a plain `S3Exception` and no `NoSuchKeyException`, and `S3BlobStore.isRefusal` takes every 404 for final. And `hasAnswered` is set only by a success, though a 503 is an answer.

**Suggested fix,** not tried. Repeat a 404 that has no error code. Set `hasAnswered` for any answer of the service.

**The script** is `known-issues/buckets/cut_404_ends_restore.py`, also with `--throttled`. There is no Java test yet.
