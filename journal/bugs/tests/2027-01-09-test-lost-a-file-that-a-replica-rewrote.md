# A test deleted a file that one replica then wrote again

**Found by** CI, where `LostOldFilesTest.theLastSnapshotThatDoesWithoutALostFileIsNotPruned` failed in two runs of four.

**How it showed.** The test deleted a statement on all nodes, and the next backup reported no lost file.

**Cause.** The test was wrong. It took a backup so that every replica's checkpoint would name the file, but a backup waits for only one.
A replica with an earlier checkpoint replays the seal and writes the file again, so nothing is lost. With node 3 killed before that backup, the same failure came in both of two runs.

**Tried in vain.** Pausing node 3 in place of killing it. The backup itself then failed, which is a bug of its own.

**Fix.** The test waits until each replica's stored checkpoint has reached the snapshot's. Its assertions are unchanged.
