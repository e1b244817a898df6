# A folder with rescued rows and no label was taken for a backup

**Found by** the independent check of the operator's tools, made by a model, as a lead from reading.

**How it showed.** In a unit test only. The node refused to start, and advised another `data.dir`, which would have left the only copy of those clicks behind.

**Cause.** A folder with no label is a node's only if all its names are known, and `rescued` was never added to the list.

**Fix.** It is in the list.

**Test.** `MarksTest.aFolderWithRescuedRowsThatHasLostItsLabelIsStillANodes`.
