# `feed` erased entries that it had delivered

**Found by** the independent check of the clients, made by a model.

**How it showed.** A loader took the file by renaming, failed, and put it back. `feed` stopped, and at its next start emptied the file and exited with 0. The cursor was past those 500 entries.
Entries that were joined on to the file were cut off in the same way.

**Cause.** Whatever lay past the mark and looked like one page was taken for a crash's, even if the mark said that no page was under way. And at length 0 any file passed for the marked one.

**Fix.** A tail is cut only under a mark that says a page was being written. At length 0 that must also be this very file. Otherwise `feed` stops, and changes nothing.

A mark of an earlier release says neither, so its tail is still cut, once, unless that is the whole file.

**Cost.** `feed` stops with advice, where it went on, after an earlier release crashed in a file's first page. So it does after a crash there if the file's device or inode has changed since.

**Tests.** In `FeedFileTest`: `leavesAloneARotatedFileThatIsPutBack`, `leavesAloneEntriesThatWereJoinedOnWithNoCrash` and `aMarkThatWasWrittenByHandEmptiesNoFile`.
`cutsOffWhatACrashLeft` had appended its tail with no crash, which is the bug. It now crashes first, and keeps the old case under an earlier release's mark.
