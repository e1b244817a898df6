# A flipped bit could pass for a torn write (L4)

**Found by** the simulation, in its wider form, and left in [the checks of consensus](../../decisions/2027-01-06-consensus-checks.md) as a case that nothing can tell. The independent review of the design, made by a model, saw that nothing need tell.

**How it showed.** Rot cleared the only set bit of a sector in the log's last file. The record then had one more sector of zeros than it was written with, like a torn one, and was dropped with all behind it.
If all nodes had also lost power with their marks unsynced, a confirmed entry was lost. The simulation excused that.

**Fix.** If a record has its tail and exactly one sector of zeros too many, `LoneBit` looks for one bit in such a sector that makes the checksum right. The start writes it back and keeps the record. That is right whichever
it was, since a record that was never acknowledged may be kept too.

**What lost.** Calling it damage is simpler, but then a power cut could cost an intact disk its vote. Trying each of the 4,096 bits takes a checksum of the whole record for each; the checksum's linearity takes one pass.

**Cost.** A torn record that lost exactly one sector passes wrongly about once in a million, times its sectors of zeros. A disk with blocks of 4 KiB loses eight at a time.

**Test.** `PhysicalLogTest.aRecordThatHasLostTheOnlyBitOfASectorIsKeptAndPutRight`, which failed before. The simulation's excuse is gone.
