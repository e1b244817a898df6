# A second process was let onto a serving node's data

**Found by** the independent check of replication and disks, made by a model (K22).

**How it showed.** A node started from a copy of a serving node's configuration ran, and tried to open the live logs every 3 s.

**Cause.** Only the configuration folder was locked. In 0.2.0 the replication library locked each log, and that went with the library.

**Fix.** `DataFolder.take` locks `data.lock` before anything reads the folder. A restore takes the same lock.

**Wrong guesses.** The name `lock` would make a node whose two folders are one collide with itself. And locking needs a file, but a folder that is refused
may be an export, which one foreign file spoils, or a folder of an old release that must stay as it is. So a refusal deletes the file if this start made it.
Deleting it at every stop would let two later processes lock two different files.

**Test.** `FolderOwnerTest.aSecondProcessIsKeptOffAServingNodesData`.
