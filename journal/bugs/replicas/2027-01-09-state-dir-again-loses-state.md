# Setting `state.dir` a second time loses the roster and the founding

**Found by** the independent check of the disks and the operator's tools, from a lead of the check of the upgrade.

**Promises.** Adding `state.dir` copies a node's state. A node can go back once the files of that folder are moved into its configuration folder.

**It takes** no fault. The setting is added, removed as `upgrading.md` says, and added again with the same folder. The check did each with all nodes stopped.
By the code, a node that restarts alone learns both again from the others.

**How it showed.**

| cluster | outcome |
|---|---|
| Two of three nodes were replaced, at other addresses | All three start with no `roster` and no `seen-tokens`, and look for each other at the first addresses. None was ready after 45 s. `status` says "not founded", and points to the runbook for empty disks |
| No address has changed | It serves, but no node knows the founding. `found` says that the nodes have none of the cluster's data, and `nodes replace --survivor` refuses the state folder as "no survivor's" |

No click is lost, and the files are still in the configuration folders. By the code, `Lineage` no longer tells two foundings apart.

**Cause.** Moving the files leaves the folder `taken-over/`. `StateFolder.takeOver` skips each file that has a receipt for its content, even if the state folder lacks it.
So only the files that have changed since the first time are copied. `Founding` then writes an empty `first.disks`.

**Fix.** If a node of this cluster has run from the configuration folder, a file that the state folder lacks is taken over whatever the receipts say.
Discarding the receipts when the data folder's note changes would not help a node that has already started so, since its note is up to date. This brings its roster back. For the founding, delete the state folder's `first.disks` too.

**Test.** `StateFolderTest.whatWasMovedBackIsTakenOverAgain`.
