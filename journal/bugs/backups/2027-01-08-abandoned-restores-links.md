# A restore that was begun again left a node waiting for the abandoned cold folder

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** After a second `init --from-backup` and a restore into the same data folders, `status` said for good that a node's cold disk lacked the abandoned cluster's folder. That node moved no old file.

**Cause.** The second restore replaced only its own files, so the first one's links for other shards and later days stayed. A node with no `cold.label` takes any link for the sign of its disk.

**Fix.** A restore ends by deleting the links that lead out of its own cold folder. It leaves their targets.

**What lost.** To let the node pass over links that don't name its cluster. Those of release 0.2.0 name none.

**Test.** `ColdFilesTest.aRestoreKeepsNoLinkIntoAnAbandonedOnesColdFolder` failed without the fix.
