# Reads of a hung cold share ended everyone's dashboards (K33)

**Found by** the design review, made by a model.

**How it showed.** Twelve advertisers each opened an old invoice while the share hung. Today's counts then failed for all, and `status` said healthy.

**Cause.** A shard's reads share 12 turns, and a read that never returns never gives its turn back.

**Fix.** The wait is bounded where the cold disk is called, so it holds for every kind of read. `ColdCalls` runs a query's call on another thread and waits 2 s. While four calls are
overdue it refuses at once, so few threads hang. The read gets 503. Background work still waits, since an error there would stop the replica on a disk that is merely slow.
Once any such call has run for 10 s, `status` says that the node gets no answer from its cold disk (from format version 2).

**The same kind, elsewhere.**

- The cache of open files opened and closed under its own locks. A cold file is now opened by its reader, and closed on another thread.
- A node gives files to its peers with four readers, which also serve today's segments. Exports read on virtual threads, which hold their few carriers. Both now wait 2 s.
- A start asked for the size of cold files, so a restart kept the replica out for as long as the share hung. It now starts, and leaves those files to the census.

**What lost.** A queue of their own for invoices, as the review suggested, misses counts, feeds and stories that reach into cold days, and the node's 24 query threads
would still hang one by one. A limit on the threads inside cold calls saves the hand-over, but those threads stay pinned with their caller's turns, and a replica can't stop.

**What still waits for a hung share.** Work that needs cold bytes: a recount or void that reads a cold day, a merge of cold ledger runs, the scrubber, and a start that
must read a link of 0.2.0 through.

**Cost.** A query's read of a cold file costs a hand-over between threads and a copy (not timed), and any file's opening one more `lstat`. A cold read that takes over 2 s gets 503.

**Tests.** `HungColdDiskTest`, and `AbsentFilesTest.nodesThatStartWhileTheirColdDiskHangsServeButAreNotHealthy`.
