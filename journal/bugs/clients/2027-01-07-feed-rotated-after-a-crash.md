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

A kill between that byte and its mark still left a lone `{` in the copy with no word, as the independent check of the fixes showed. A file and its mark can't change in one step, and marking first would
stop `feed` after any kill in that moment. But the file system changes a file's time together with it. So the mark holds the time from before the page, and an empty file with another time was emptied.
If something touches the empty file after a kill in that moment, or a power cut keeps the time and loses the byte, `feed` stops with needless advice.

**Cost.** One more synced write of the mark for each page that has entries.

**Tests.** `FeedFileTest.cutsOffWhatACrashLeftInAFileThatWasRenamedSince`, `saysWhereToCutAFileThatWasMovedOutOfReachAfterACrash` and `saysWhereToCutACopyThatWasTakenAfterACrashInTheFirstPage`;
`saysWhereToCutACopyThatWasTakenAfterACrashAtTheFirstByte` and `goesOnAfterACrashAtTheFirstByteWithNoRotation`.
