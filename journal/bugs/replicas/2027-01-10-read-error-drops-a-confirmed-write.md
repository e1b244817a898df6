# A read error that passed cost a log a confirmed write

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

**Cause.** `BadBlock` tried three times with no pause, and then took the block for a tear unless a mark covers it. After a power cut no mark covers the last second.
`RecoveredLog.sync` at once wrote the file anew without the block, so nothing was left to read when the error passed. Only a line in the node's log told of it.

**Fix.** That rule is undone, before any release had it, and the error is damage again. The first three rows then counted all 200 clicks on real nodes, once each.

**Test.** `BadBlockTest`, which was not run against the undone rule.
