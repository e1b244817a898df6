# Expired keys still ended a restore, if it asked for a size first

**Found by** the independent check of the fixes for money and backups, made by a model. It is a part of K116 that d6034383 left.

**Promise broken.** A restore tries each call for 10 minutes if it is refused for expired keys (`docs/backup.md`, "Buckets").

**How it shows.** A proxy before MinIO answers 400 `ExpiredToken` for 5 s in the middle of a restore. The restore exits with 1 at once, with "Bad Request".
If only GETs are refused, it waits and succeeds. The proxy plays the store's answer; no real keys expired.

**Cause.** `S3BlobStore.isRefusal` looks for the code `ExpiredToken`, which is in the answer's body. An answer to HEAD has no body, and `BlobStore.download` begins each file with a HEAD.

**Fix.** A restore waits out any 400. `S3FaultsTest.itWaitsOutThrottlingAndExpiredKeysButNoRefusal` holds that. The check's script was run again on a real node and MinIO, and passed, as did its control.
