# K126: a stopped growth kept its copies, and blocked a later one

**Found by** the independent review of replication and the hand-over, made by a model.

**How it showed.** A growth from 1 to 4 shards was stopped while it copied. The copies stayed. Growing to 2 and then to 4 stood at 3, with `not a file name: .work`.

**Cause.** `ParentMark` gave the store every name in its folder to delete. A real folder also holds `.work`, and a simulated one did not, so every seed passed.

**Fix.** It deletes what the store lists. It also forgets how far the other parent's files had moved to the cold folder.

**Tests.** `StoreContractTest` runs on the real and the simulated store. The simulated one now has `.work` too, and refuses the same names.
With that, the existing `HandOverTest.aChildCopiesBeforeItsTurnAndKeepsOnlyTheFilesOfItsParent` was seen failing without the fix. Hard links and the cold mover are still not simulated.
