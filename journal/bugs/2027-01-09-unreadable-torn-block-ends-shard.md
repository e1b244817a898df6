# A torn block that gave an I/O error ended a shard

**Found by** the fix of [the torn sector](2027-01-09-torn-sector-ends-shard.md), which left it open. A disk keeps its own checksum with each block, so one that loses power amid a write may refuse to give that block at all.

**How it showed.** Three nodes confirmed 300 clicks, were killed, and lost their boot marks. A preloaded library then made the block behind each log's last sync give EIO. All three retired their logs, and only a restore was left.
An unreadable first block of the next spare file cost a log its vote in the same way.

**Cause.** A start read each file in one call, and took any I/O error for damage to all of it.

**Fix.** After such an error `BadBlock` reads the file block by block. If just one block fails, three times over, it is judged as garbage is: damage if a later sync vouches for it or a mark covers it, and otherwise a torn write.
Once the log is believed, the file is replaced by one without the error. So no later reader meets it, and the block can't come back behind the next run's records. A spare is deleted.

| option | verdict |
|---|---|
| Take any error at the log's end for a tear | A disk that fails for a while would hide many syncs, on every node at once |
| Keep the log aside until an operator consents | The promise is that a power cut needs no operator. Nor does the operator know more than the node |
| Write over the block in place | It needs no room, but a block that can't be written would keep the replica from ever starting |
| **One block, with the rest of the file readable** | Chosen. Each sync fills its last block, so this can hide the last sync at most |

**What it assumes.** A block that was synced last and then becomes unreadable looks the same, if a power cut has also taken the marks of the last second. No rule can tell, short of a second sync before each answer.
On one machine that is a disk which drops a synced write, and its doubt covers it. On most of a shard's machines at once the write is lost, as it already was with garbage there. Before, the shard would have stopped, and gone on if the error passed.

**A wrong guess.** The simulation passed, and real nodes still retired their logs. `DirectFile.read` read one block more than it was asked for, so two blocks failed for one. It now reads only those that it needs.

**What is left.** Two bad blocks in one file are damage, and so is one in a plain segment, which is written until the upgrade from 0.3.0 is finished, or on a file system with blocks over 4 KiB.

**Tests.** `BadBlockTest`, `DirectFileTest.aReadOfOneBlockTouchesNoOther` and `LogRecoveryTest.aShardResumesThoughPowerCutsLeaveTornBlocksUnreadableOnAllItsDisks` failed without the fix, the last in 30 of 30 schedules.
`MarksTest.anUnreadableLastBlockThatAMarkCoversIsDamageAndStaysAsItIs` guards what must not change.

On three real nodes, once each: the first case now seals all clicks, as it does with no bad block. With the last *synced* block unreadable on two nodes and their marks intact, the shard waited, and had all once the error passed.
