# Two founders with new data folders never found the cluster (open)

**Found by** the independent check of the fixes to operations, made by a model.

**How it shows.** Founders 1 and 2 are started and stopped, and get another `data.dir` before founder 3 has ever run. All three then stay "catching up". 62b83da fails the same way.

**Cause.** By reading, a `first.disks` that is not whole keeps the old disk, and founder 1 puts that in the list.

**Fix.** None was tried.

**Test.** `FoundingTest.alsoIfTwoFoundersGetOtherDataFoldersBeforeTheThirdHasRun` is expected to fail.
