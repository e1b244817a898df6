# A part that could not be opened kept its replica from starting (H12)

**Found by** the design review, made by a model. It was then shown on three real nodes, with a day's manifest of mode 000.

**How it showed.** The node never got ready, though both others had the file.

**Cause.** A start reads each part through, and took "permission denied" for an error that passes.

**Fix.** It counts as damage, so the start fetches a copy, which a rename puts in its place. If no replica has one, the file stays.

**Test.** `ReplicaScrubTest.aStartTakesAFileThatCannotBeOpened…`. Tests may run as root, so it has the disk refuse. The real nodes were run again by hand.
