# A day moved into the bare mount point of a cold disk that was away

**Found by** the independent check of the fixes, made by a model.

**How it showed.** A shared cold disk was not mounted, and one more day got old. Every node moved it into the empty mount point. Once the disk was mounted, that day was hidden on all replicas.

**Cause.** The mover created its folder wherever `cold.dir` led.

**Fix.** If the node's cold folder is missing while the oldest archive file or an old ledger file is a link that leads nowhere, nothing moves, and the log says why. A new, empty disk looks the same at first.
But there the other replicas give the oldest file first, and moving goes on.

**Not covered.** Before a node has any cold file, nothing tells a bare mount point from its disk.

**Test.** `ColdMoverTest.nothingMovesIntoABareMountPoint`.
