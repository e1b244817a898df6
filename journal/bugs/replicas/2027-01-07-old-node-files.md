# A new cluster took an old one's files beside the configuration (K39)

**Found by** the independent check of the clocks, made by a model.

**How it showed.** A restored cluster's folders were copied over the old ones. It took the old, wrong time, no shard got a leader, and no message said why.

**Cause.** The time, the first disks, the marks, the roster and the seen tokens lie beside the configuration, and none names its cluster. A plain `init` has the same problem.

**Fix.** A node notes its cluster in the file `owner`. If a start finds another there, it moves those files to `of-cluster-<id>`. It does so only after the data folder has
been accepted, and moves rather than deletes, because the slip may be the other way round: the wrong folder over a live node's. An id in each file would have changed five formats.

Earlier releases noted no owner, and a start can't tell their files from those of its own upgrade. `restore` can, since its node has never run, so it names them and refuses.

**What remains.** The folder of a plain `init`, copied over one that only an earlier release has used.

**Test.** `BackupAndRestoreTest.aNewFolderThatIsCopiedOverAnOldOneLeavesNothingOfTheOldClusterInUse`. It also fails if a node comes to write a file that the list lacks.
