# A torn block that gives an I/O error ends a shard (open)

**Found by** the fix of [the torn sector](2027-01-09-torn-sector-ends-shard.md), which left it open. A disk keeps its own checksum with each block, so one that loses power amid a write may refuse to give that block at all.

**How it shows.** Three nodes confirmed 300 clicks, were killed, and lost their boot marks. A preloaded library then made the block behind each log's last sync give EIO. All three retired their logs, and only a restore was left.
An unreadable first block of the next spare file costs a log its vote in the same way.

**Cause.** A start takes any I/O error for damage.

**A fix was made, and undone.** [It](../../experiments/unreadable-block-as-tear.patch) read such a file block by block. If just one failed, three times over, it was judged as garbage is:
damage if a later sync vouched for it or a mark covered it, and otherwise a torn write. The file was then written anew without it. The case above sealed all its clicks, and 30 of 30 schedules passed.

But the block that was synced last looks the same, once a power cut has taken the marks of the last second. The independent check of the fixes for disks let an error on that block pass after the start.
With it on two disks, the day had 100 of 200 confirmed clicks, `status` was healthy, and nothing was set aside. With it on one and a true `nodes trust`, the same clicks were lost.
Without the fix the shard waits, and has all once the error passes. A stop is the lesser harm, and the fix had also added an exception to the promises.

| option | verdict |
|---|---|
| Take any error at the log's end for a tear | A disk that fails for a while would hide many syncs, on every node at once |
| Take one block for a tear, if the rest of the file is readable | Built. It loses the last confirmed write in silence |
| The same, but keep the old file until others have proved it needless | Not built. If most disks have the error, nobody can prove that |
| Keep the log aside until an operator consents to lose one write | Not built. It would spare a restore, and is the one left to try |
| Sync twice before each answer, so that a later block always vouches | Not built. It is exact, and doubles the syncs of every confirmation |

**What stayed.** The simulation passed with the fix, and real nodes still retired their logs. `DirectFile.read` read one block more than it was asked for, so two blocks failed for one. It now reads only those that it needs.

**Tests.** `BadBlockTest` demands that a log is refused while the error lasts, and is whole afterwards. The undone fix's own tests demanded the opposite of its last three cases.

**Expected to fail:** `LogRecoveryTest.aShardResumesThoughPowerCutsLeaveTornBlocksUnreadableOnAllItsDisks`, and for the spare file `BadBlockTest.theFirstOfTheNextSpareCostsOnlyThatFile`.
