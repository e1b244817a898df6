# Over 20 lost files stopped all offloading

**Found by** the author of [the fix that brought it in](../backups/2027-01-09-restore-leaves-out-a-file-in-no-bucket.md), a model, who listed it as a known issue.

**How it showed.** All replicas had lost 21 files of days that were due. No later day was offloaded, so disks that were sized for 64 days would fill.

**Cause.** Only the list of lost files tells backups that the buckets lack a file, and it held 20. That bound suits readers and the scrub, which meet a file again. It doesn't suit offloading, which passes each file once.

**Fix.** Offloading always adds to the list, and nothing cuts it short. If a day has lost over 20 files, its manifest stands for them, which backups and restores already took to mean "any file of this day".
So the list grows with the days, as checkpoints do. The scrub tries 20 entries in a step, in turn, and at most one such day. When few enough of its files are still lost, they take the manifest's place.

A higher bound lost by reasoning. One full-size day has thousands of files, and every node reads the list every 2 s.

**Cost.** While a manifest is on the list, backups hold its whole day again, `status` names the day and not each file, and the scrub reads that day again and again at `scrub.rate`.
A control leader of 0.4.0 cuts the list to 20 again, so [this starts with `upgrade finish`](../upgrades/2027-01-10-way-back-forgets-lost-files.md).

**Tests.** `OffloadSimulationTest.aFileThatIsLeftBehindJoinsAFullListAndStaysOnIt` and `aDayThatHasLostManyFilesTakesOneEntryAndARestoreBringsThemBack`, both seen failing without the fix.
The first replaces `noDayIsOffloadedWithoutAFileThatTheListHasNoRoomFor`, which demanded the stop. It demands what the stop was for: that a backup still names the file. Neither case was run on real nodes.
