# Keys that are renewed in two writes ended a restore

**Found by** the independent check of the upgrade and the runbooks. It is the rest of K116. Nothing is lost.

**Promise.** The file of `credentials` is read for each call, so keys can be renewed in it.

**It takes** a program that writes the key's id and its secret one after the other, while a restore runs.

**How it showed.** For one second the file held only the id. The restore exited with 1: "Profile property 'aws_secret_access_key' was not configured". A secret that didn't fit the id ended it too, with 403.
An empty file was waited out. A node's backups and offloading recovered by themselves.

**Cause.** The SDK's failure for a missing property is no `SdkException`, so `S3BlobStore.call` doesn't catch it. `isRefusal` takes a 403 as final, even if the file has just changed.

**Fix.** `RenewableKeys` turns incomplete keys into a failure that a restore waits out, as it does an empty file. A 403 is waited out too for 30 s after the keys have changed. The check's script passes against MinIO.

**Test.** `S3FaultsTest.keysThatAreRenewedInTwoWritesAreWaitedFor`.
