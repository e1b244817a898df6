# One cut answer, or throttling at its start, still ends a restore

**Found by** the independent check of offloading and backups, made by a model. It is the rest of K116. One of six restores from a bucket that resets and throttles ended at its start. Nothing is lost, and a second run works.

**The promise.** "Once the bucket has answered, a restore tries each call for 10 minutes if it is throttled, cut off or refused for expired keys" (`docs/backup.md`).

**How it shows.** A restore asks for `NUMBER.asked`, which today's snapshots don't have. If the body of that 404 is cut off, it exits with 1: "cannot use s3://backups/main/000001.asked: … Status Code: 404".
It also exits with 1 if the bucket answers its first five calls with 503. Each showed in 2 of 2 runs. A cut answer for the snapshot itself passes, and so do five 503s from the second call on.

**The cause.** With no body to read, the client gives a plain `S3Exception` and no `NoSuchKeyException`, and `S3BlobStore.isRefusal` takes every 404 for final. And `hasAnswered` is set only by a success, though a 503 is an answer.

**The fix.** A 404 with no error code is tried again, and throttling counts as an answer. Other errors don't, so a wrong address that gives a bare 404 or a 500 still fails at once. One that gives 503 is now tried for 10 minutes, with a warning each time.

**The tests** are `S3FaultsTest.throttlingIsAnAnswer` and `aNotFoundThatIsCutOffIsAskedAgainUnlessItIsTheFirstAnswer`. The finder's script passed both ways against MinIO, and is deleted.
