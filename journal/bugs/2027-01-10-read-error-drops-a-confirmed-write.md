# A read error that passed cost a log a confirmed write (open)

**Found by** the independent check of reboots and bad blocks, made by a model. It came with [the rule for an unreadable block](2027-01-09-unreadable-torn-block-ends-shard.md).

**The promise.** A confirmed click survives power loss, and a damaged disk doesn't vote until it has caught up. A true `nodes trust` loses nothing.

**How it showed.** Node 3 was down, and nodes 1 and 2 confirmed 100 clicks after an earlier 100. Both then lost power: a preloaded library put their marks back to the last sync.
At the next start, the block that was synced last gave EIO. Each row ran once, at 47297e5f unless it names a release.

| the error is on | then | counted, of 200 |
|---|---|---|
| Node 2 | Node 1 stays away. `status` names no read error, and offers `nodes trust 2`. The error passes, and the word is given | **100** |
| Nodes 1 and 2 | All three start, with no word. `status` is healthy | **100** |
| No node | As in the first row | 200 |
| Nodes 1 and 2, with 0.4.0 | The shard waits, and goes on when the error has passed | 200 |

**Cause.** `BadBlock` tries three times with no pause, and then takes the block for a tear unless a mark covers it. After a power cut no mark covers the last second.
`RecoveredLog.sync` at once writes the file anew without the block, so nothing is left to read when the error passes. Only a line in the node's log tells of it.

**A fix to try.** Count the error as damage again. Or keep the old file, and take no word for such a log, until logs that had no error have proven it.

**Test.** None yet. The script is `known-issues/operator/read_error_drops_a_confirmed_write.py` in the system tests' resources, with `--both` for the second row.
