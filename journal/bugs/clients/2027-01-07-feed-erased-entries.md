# `feed` erased entries that it had delivered

**Found by** the independent check of the clients, made by a model.

**How it showed.** A loader took the file by renaming, failed, and put it back. `feed` stopped, and at its next start emptied the file and exited with 0. The cursor was past those 500 entries.
Entries that were joined on to the file were cut off in the same way.

**Cause.** Whatever lay past the mark and looked like one page was taken for a crash's, even if the mark said that no page was under way. And at length 0 any file passed for the marked one.

**A first fix fell short.** It cut a tail only under a mark that said a page was being written, and at length 0 only in the file with the marked inode. The independent check of the fixes, made by a model, broke that.
After a kill within a page, joined entries were still cut off, and a rotated file that was unpacked onto the freed inode was emptied. It also refused a first page that the last release had left, with advice that repeated the page.

**Fix.** Before `feed` cuts a tail, it reads the feed from the mark's cursor until it has seen every entry id in that tail. If one doesn't come, it stops and changes nothing. Its advice says which entries may then come again.

A length and a hash of the page in the mark would say nothing of half a page, nor of an earlier release's.

**Cost.** After a crash the page is fetched once more, and the cluster must answer before anything is cut. A refusal reads the feed to its end.

**Tests.** In `FeedFileTest`: `leavesAloneEntriesThatWereJoinedOnAfterACrash`, `leavesAloneARotatedFileThatHasTheKeyOfADeletedOne`, `cutsOffAFirstPageThatAnEarlierReleaseLeft`,
`leavesAloneARotatedFileThatIsPutBack`, `leavesAloneEntriesThatWereJoinedOnWithNoCrash` and `aMarkThatWasWrittenByHandEmptiesNoFile`.
`cutsOffWhatACrashLeft` had appended its tail with no crash, which is the bug. It now crashes first, and keeps the old case under an earlier release's mark.
