# A resend skipped the archive files of a replica whose checkpoint was damaged

**Found by** the review of what 0.4.0 admits (A4).

**How it showed.** A shard lost history, and the node that still had it could not read its checkpoint when that was replaced. The archive files were set aside, but `resend` refused them for ever, even after the read error had passed.

**Cause.** Rows could be read only through a segment's line in the manifest, and the checkpoint held those lines.

**Fix.** `ArchiveFormat.scan` reads a file by itself. The footer gives the number of rows, each row has its position and stamp, and the name has the hash by which the file is checked.
A file is then compared by its last row, like an entry of the log. In such a folder the files stand in for all records of segments, so one unreadable day between readable ones keeps its place in the order.

**Not chosen.** Keeping the damaged checkpoint to read it later helps only if the error passes.

**The same after a drain.** A drained replica's checkpoint and manifests are renamed with its files, and `DroppedHistory` gave up on any that it could not read. It now goes on with the files themselves, from the segment that it has reached.
A control shard's rows are in its checkpoint, so that folder still stays listed.

**A wrong guess in the first fix.** It took the files of one segment number for one segment. In seed 6 of the new test the replica had copied files of the winning history before it was drained, so it had two of number 7.
The last row of the pair was one that the shard had, and the folder was deleted with a confirmed click in it. Each file is now compared by itself. Several that match in a row no longer end the search,
since they may all be copies; that rests on reasoning, and has no test. So the search reads every file that the shard can still compare.

**Tests.** `ForkTest.archiveFilesThatADamagedCheckpointListedAreSetAsideAndSentAgain` used to skip its audit in this case. It now demands that every confirmed click is billed once.
`ForkTest.alsoIfWhatListsTheDrainedWitnessesArchiveStaysUnreadable` loses the checkpoint or the manifests of a drained replica. Without the fix, the resend left the folder in 9 and 8 of 12 schedules. The drain was not run on real nodes.
