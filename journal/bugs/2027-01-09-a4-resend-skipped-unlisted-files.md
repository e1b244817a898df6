# A resend skipped the archive files of a replica whose checkpoint was damaged

**Found by** the review of what 0.4.0 admits (A4).

**How it showed.** A shard lost history, and the node that still had it could not read its checkpoint when that was replaced. The archive files were set aside, but `resend` refused them for ever, even after the read error had passed.

**Cause.** Rows could be read only through a segment's line in the manifest, and the checkpoint held those lines.

**Fix.** `ArchiveFormat.scan` reads a file by itself. The footer gives the number of rows, each row has its position and stamp, and the name has the hash by which the file is checked.
A segment is then compared by its last row, like an entry of the log. In such a folder the files stand in for all records of segments, so one unreadable day between readable ones keeps its place in the order.

**Not chosen.** Keeping the damaged checkpoint to read it later helps only if the error passes.

**What is left.** The checkpoint of a drained replica is renamed with its files. If that one stays unreadable, the folder stays listed and is not sent.

**Test.** `ForkTest.archiveFilesThatADamagedCheckpointListedAreSetAsideAndSentAgain` used to skip its audit in this case. It now demands that every confirmed click is billed once.
