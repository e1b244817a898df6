# After lost history, cursors of the feed and of spend pass over new entries (open)

**Found by** the independent check of disks and lost history in 0.4.0 (K124).

**How it showed.** Two of three disks were lost, and the survivor was behind. A reader's cursor got 400 until the ledger had published as often as before, and was then taken again.
Of an ad whose clicks all came after the recovery, the feed gave 0 of 30 entries and spend 0 of 90 clicks, both with `caught_up`.

**Cause.** `EntryQueries.feed` and `SpendCache.read` compare only the number of the publish. So does `LedgerCursors.fixedMoment`.

**Suggested fix,** not tried for lack of time. Put a mark of the cursor's last publish in it, such as `recordedAtMs`, and refuse one that differs. A reading of the code shows what that takes:

- A feed place has six numbers, and both `LedgerCursors` and `FeedCursor` refuse any other count. A seventh needs a `FormatGate`, and cursors without it must go on working.
- `FeedCursor.pack` and `SpendCursor` spend a few bytes a shard, so that the widest cluster's cursor fits a request line. The mark must be short.
- A spend place is derived by the node from the last ad of a page that it may have cut, so the shard's answer must bring the mark of each publish in it.

**Test.** `LedgerReplicaTest.aFeedCursorOfAnotherHistoryIsRefused`, marked as a known issue.
