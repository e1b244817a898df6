# A copy between buckets had uneven parts

K120. The independent check of outside programs found it, on 0.4.0.

**How it showed.** A store that wants all parts but the last to have one size refused a file of 35 MB three times, so a new bucket was never filled.

**Cause.** `S3BlobStore.Upload` sent a part once it had passed 8 MiB, with whatever the last write had added. A copy from the other bucket writes as the socket gives.

**Fix.** Each write is cut at the part's end.

**Test.** `S3FaultsTest.partsHaveOneSizeHoweverTheWritesAreCut`.
