# An old disk with more records erases the mark that should refuse it

**Found by** the independent check of the last leads, made by a model, from a lead of [the check of the passed marks](../../measurements/check-of-every-promise-and-passed-marks.md).

**The promise.** An undone move loses confirmed writes only [beside nodes that never heard of it](../../../docs/promises.md). Here one of them had heard.

**How it showed.** On five real nodes with one click shard:

1. An image was taken of node B, which then reached only the leader. It stored 350 more entries, each in a sync of its own, and its count rose from 82 to 784.
2. The leader was cut off. B started from the image on a second host, and was proven. It fetched the same entries in fewer syncs.
3. A third node got a new machine, which couldn't reach B. The others passed B's new run on to it, with the count 550.
4. B and the two remaining nodes confirmed 200 clicks.
5. Within 5 minutes B started on its first host again, and reached only the former leader and the new machine.

The new machine's passed mark became the first host's, with the count 786, and these three elected a leader. Once all links were whole, the 200 clicks were `accepted` again. `status` said that rows were set aside, and named `set-aside resend`.

That happened in three runs of three in which the first host had the higher count, with two different proxies. Two runs held in which it had the lower: the control, and one in which B fell behind.

**Cause.** `PeerMarks.takePassedOn` takes any other run with a higher count for a later one. But counts order the runs of one history only, and each sync adds a record. It then overwrites the only slot that knew of the second host.

**A failed attempt.** With B and the leader cut off together, the old disk gained only two records, since a click shard has one entry in flight. The mark held.

**Fix.** Each passed run keeps a slot of its own until the log has covered it, and a log must cover them all, whatever their counts. A node passes all of them on.
A slot is used again once a shown mark that covers it is synced. Two slots would only have put the bug off by one run, and a slot that is never overwritten may hold a run from before the move.

**Cost.** A node that can't reach another uses 64 bytes a shard for each restart of that one, up to 1,000. The click path is untouched.

**Tests.** `PeerMarksTest.aMarkThatWasPassedOnOutlastsOldDisksWithMoreRecords` and `everyRunThatWasPassedOnIsKept` fail without the fix.
`aMarkThatWasPassedOnNeverReplacesOneThatWasShown` now cuts one more link, since the node that was to know no better now keeps what it hears over that link, and refuses the old disk too.
On five real nodes the check's script lost 200 of 200 before, and none after, in one run each. That build also had [the homecoming](../lost-history/2027-01-10-undone-move.md), which refuses this disk by itself, but the passed mark was seen to stay. The script is deleted.
