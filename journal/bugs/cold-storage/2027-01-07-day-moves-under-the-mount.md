# A day moved into the bare mount point of a cold disk that was away

**Found by** the independent check of the fixes, made by a model, twice.

**How it showed.** The cold disks were not mounted, and one more day got old. Every node moved it into the empty mount point. Once the disks were mounted, that day was hidden on all replicas.

**Cause.** The mover created its folder wherever `cold.dir` led.

**A first fix failed.** It refused while the node's folder was missing and an old link led nowhere. If nodes restart one at a time, the others give each its cold files again, so no dead link is left. And a shard
with no cold file yet created the folder, which satisfied the check for all shards.

**Fix.** `ColdLabel` puts a folder with a random name on the cold disk as soon as the node runs with it, long before a file is due, and notes it beside the configuration. Each file's move needs it, and `status` says when it is missing.
A cold folder within `data.dir` is noted there, so that an emptied data disk needs no operator. A node with no note, as after the upgrade, takes the folder behind any of its links for the label, before a repair can replace that link.

**A copied label.** The independent check of that fix, made by a model, mounted a disk late as the manual says: it copied what lay in the mount point, label and all. The bare mount point then passed for the disk
for good. A label's name now ends with a hash of its folder's device and inode, and a node that finds it in another folder makes a new one.

**What lost.** Comparing mount points would accept a new, empty disk by itself. But in a container a bare mount point of the host looks like a mounted disk.

**What can't be told.** A disk that was never mounted while the node ran with this `cold.dir` looks like a folder on the root disk, which is allowed. `status` reports the missing label once that disk is mounted.

**Cost.** A new, empty cold disk needs one `mkdir`, which `status` names. Until an upgrade is finished, only the log says so. One `stat` a second, and one for each file that moves.

**Tests.** `ColdMoverTest.nothingMovesIntoABareMountPoint…`, `theDiskIsKnownBeforeItsFirstFile`, `aLabelThatWasCopied…` and `aNewDiskIsUsedOnce…`.
