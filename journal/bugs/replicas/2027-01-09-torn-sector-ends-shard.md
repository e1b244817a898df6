# A torn last sector of the log ended a shard

**Found by** the independent check of the disks and the operator's tools, from a lead of the review of 0.4.0.

**Promise.** Power loss loses nothing, even on all nodes at once, and the cluster resumes with no operator. The manual asks only for a disk that honours `fsync`.
That a sector is written whole or not at all was assumed in `internals/disks.md` alone.

**It takes** a power cut during a write, on disks that can leave a sector half written, at most of a shard's replicas. Most disks don't do that to 512 bytes.
But the replicas write the same entry at the same moment, and are often on the same model of disk. The check made the torn state by editing the files, and cut no real power.

**How it showed.** Three nodes confirmed 300 clicks. Each log's last sector then got the first 504 bytes of the next write, so no confirmed byte changed.

| torn on | outcome |
|---|---|
| All three | Each retires its log, and the shard has no leader. `lost-disks-are-gone` does nothing, so only a restore is left, which loses what followed the backup in every shard |
| Two | The shard is down until `lost-disks-are-gone`. The third log then had all 300 |
| None, with the write lost whole | It resumes, with all 300 |

**Cause.** `Sectors.Writer.sync` ended with a sector that was not full, and the next write replaced it in place. Direct I/O made that the whole block of 4 KiB. So unconfirmed writes put confirmed records at risk.
`Sectors.scan` also took every sector that failed its checksum for damage, even one that only the cut write had touched.

**Fix.**

- `LogWriter` fills the last block before each sync, and `DirectFile` no longer writes a full block again.
- A bad sector ends the records, unless a later sync vouches for it. One flipped bit still counts as damage, even in the last sync.
- The filler is a record that repeats the ballot, with zeros behind its body. 0.4.0 reads it as that, so there is no new format, no gate, and the way back stays open.
- A sector that 0.4.0 tore is put back from its old checksum, so a cluster that it left stuck starts. Garbage in a file of 0.4.0 stays damage, because it may have held confirmed records.

**Not chosen,** and not built.

| option | why not |
|---|---|
| Only keep the records of a torn sector that pass their own checksums | A disk may garble the whole block. And over a recycled file, an old record can pass for a new one |
| Write the tail to two blocks in turn | It wastes no room, but records would move while readers hold their offsets. It needs a new format, which protects nothing before `upgrade finish` |
| Take an I/O error in the last block for a tear | An error that passes would cut confirmed records off on every node, since marks lag by a second |

**Cost.** A sync takes 2 KiB more of its file on average, and an idle click log grows by 8 KiB a second. The disk writes no more than before, since it wrote whole blocks anyway. Trimming now counts 4 KiB for each entry, so
that a log's size keeps its bounds; an idle one keeps a quarter as many entries. Garbage in the very last sync now looks torn, and is caught by the marks, as a lost sector there always was.

**What is left.**

- A disk whose torn block gives an I/O error still costs that log its vote, and `lost-disks-are-gone` can't go on from a retired log.
- A tear that leaves exactly one wrong bit counts as damage.
- Plain segments, which are written until the upgrade from 0.3.0 is finished, have their last block written again. So do file systems with blocks over 4 KiB.

**Tests.** `TornSectorTest` garbles every block that a write changes, and tears a file of 0.4.0 at each byte. The simulated disk now garbles or half writes a block in half of its power cuts, so `LogCrashTest`,
`LogRecoveryTest` and the random schedules have tears. `RecycledRecoveryTest` demanded that garbage in the last sync be damage, which no log that survives a tear can do. It now demands that the log then misses its mark.
`LogRecoveryTest` failed at seeds 14 and 450 of 600 for a like reason: it flipped a bit in a first sector that the cut had left as zeros, and demanded damage. It now does so only if that sector has records.

The check's script assumed that the last sector is written again, so it was run in two other ways, once each on three real nodes. With the first block of the cut write garbled on all three, the shard resumed with all 300 clicks.
With 0.4.0 writing the logs and retiring all three after the tear, this release took them back, with all 300.
