# A deletion on a hung cold disk stopped the watermark

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** The cold disk hung, and only fresh clicks were sent. Some checkpoints after the ledger had merged a cold run, it took no more batches until the disk was back.

**Cause.** `DiskFileStore.delete` called the cold disk outside `ColdCalls`, and later checkpoints queued behind it.

**Fix.** [That of the read-only disk](2027-01-08-read-only-cold-disk-stops-a-ledger.md): the deletion is given 2 s. Catching its error alone would not have cured this.

**Cost.** Four deletions that hang make the disk count as hung. A second check showed that reads of cold files then get 503, also where only writes hang.

**Test.** The check's script, which hangs the call with a preloaded library, failed before and passes. CI tests only a deletion that fails, since a pipe can't make one hang.
