# A start before the restore ended the new cluster

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** Two of three nodes were started for a moment before `restore`, which then asked for an unused data folder. On emptied ones it succeeded, and the cluster never served, with no word why.

**Cause.** The early start had named its disk in `first.disks`, on both nodes, and only that disk may found. The emptied folders got new ids.

**Fix.** If the node has not recorded the founding as agreed, its disk has never held a founder's log. So `restore` takes that folder, emptied or not, and labels it with the recorded id. Deleting
`first.disks` would not do, since the other nodes remember the id too. Once the founding is agreed, `restore` refuses, and says whether to start the node or to run `init` anew.

**Costs.** If all nodes were up together before the restore, a new `init` is still needed. The command now says so before it copies anything.

**Test.** `BackupAndRestoreTest.nodesThatWereStartedBeforeTheirRestoreStillFoundTheCluster`.
