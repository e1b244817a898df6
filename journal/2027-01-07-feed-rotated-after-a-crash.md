# `feed` gave entries twice after a crash and a rotation (K58)

**Found by** the independent check of the clients, made by a model. A full disk ended `feed` within a page, the file was renamed, and the user did as the command
said. 4,789 entries were in both files.

**Cause.** What lies past the mark was cut off only in a file that still had its name. The advice didn't say to cut the old file, and destroyed the length needed for it.
If the crash came in a file's first page there was not even an error.

**Fix.** A write that fails is cut off at once. For a kill, the mark says which file is being written, by its inode, before each page. A start that finds that file
renamed in its folder, with the mark's checksum and only entries after it, cuts it and goes on in a new one. Otherwise it stops, and says how many bytes to keep.

I thought of finding the old file by its content alone. That could cut a user's copy, or another feed's file.

A kill within a file's very first page, followed by `copytruncate`, looked just like a kill before anything was written, and I first thought that nothing could tell them apart. Now a file's first
byte is stored alone, and the mark says so before the rest follows. An empty file under such a mark was emptied.

**Left.** A copy that is taken after a kill between that byte and its mark holds a lone `{`, as the independent check of the fixes showed. A file and its mark can't change in one step. Marking first would
stop `feed` after any kill in that moment, with no rotation at all. `aCopyThatIsTakenAfterACrashAtTheFirstByteHoldsNoPieceOfAnEntry` is expected to fail.

**Cost.** One more synced write of the mark for each page that has entries.

**Tests.** `FeedFileTest.cutsOffWhatACrashLeftInAFileThatWasRenamedSince`, `saysWhereToCutAFileThatWasMovedOutOfReachAfterACrash` and `saysWhereToCutACopyThatWasTakenAfterACrashInTheFirstPage`.
