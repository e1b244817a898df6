# Two founders with new data folders never founded the cluster

**Found by** the independent check of the fixes to operations, made by a model.

**How it shows.** Founders 1 and 2 are started and stopped, and get another `data.dir` before founder 3 has ever run. All three then stay "catching up". 62b83da fails the same way.

**Cause.** By reading, a `first.disks` that is not whole keeps the old disk, and founder 1 puts that in the list.

**Fix.** A founder whose list is not whole, and whose disk is blank with no marks, offers the disk that it has now. Safety needs only that no whole list changes. The file is left as it is until the list is whole,
since each start finds the disk in its label.

**What stays.** A cluster that was created in format version 1 behaves as before, since nodes of that release record each caller's disk for good.

**Test.** `FoundingTest.alsoIfTwoFoundersGetOtherDataFoldersBeforeTheThirdHasRun` was seen failing. Its rig now tells the node the cluster's format version, as a real start does.
