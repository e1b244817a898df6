# A read-only cold disk kept a ledger replica from starting

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** The cold disk went read-only, and the ledger later merged a cold run. From then on a node that restarted never ran that replica. With a shared cold disk, two restarts left the shard with no leader.

**Cause.** `DiskFileStore.delete` deleted a link's target first, and failed if it couldn't. A ledger replica deletes its orphans as it starts.

**Fix.** The link goes in any case. The target gets one try of at most 2 s, and a warning if that fails. All deletions of a replica's files take this way.

**What lost.** To keep the link for a later try. Callers take a deleted name to be gone, and some would trust a doubted file that stayed.

**Cost.** Such a file takes space on the cold disk until an operator deletes it.

**Test.** `ColdFolderTest.aFileIsDeletedThoughTheColdDiskKeepsItsBytes` failed without the fix. The check's script passes.
