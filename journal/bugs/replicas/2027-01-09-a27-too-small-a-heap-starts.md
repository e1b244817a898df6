# A node started on a heap that was too small for its replicas

A27. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** One node with twelve ledger shards took, in turn: requests of 100 clicks; 320,000 clicks in requests of 2,000, four at a time; two requests of 100,000; and three of those at once. Each case ran once.

| click replicas | ran out of heap, and in which step | came through |
|---|---|---|
| 1 | 64m in the third; 96m and 112m in the last | 128m |
| 3 | 64m in the second; 128m in the last | 144m, 160m, 192m |
| 6 | 160m in the last | |
| 12 | 128m in the third; 192m in the last | 256m |
| 32 | | 256m |

**Cause.** `memory.heap` could be 64m whatever the node held. The budgets shrink with the heap only so far: that for bodies is at least 48 MiB.

**Fix.** `LeastHeap` is 120m and 8m for each click replica, up to 256m, which is also the least default. A node whose data folder has never served refuses less. So does a request for more click shards, which goes by the heap of the node that takes it.

**Left on purpose.** Every heap in the table took the first step, so a quiet cluster may be running on any of them. A node that has served is therefore not refused.
The floor is no proof either. It was measured with short ids and no followers, and [longer ids](2027-01-07-long-ids-end-a-small-node.md) once ended a node of 512m. Raising `replicas` or removing nodes is not checked.

**What lost.** The sum that `Replicas` sets aside, 96m and 48m a replica: it asks 1.6g for 32 replicas, which came through on 256m.

**Tests.** `ReplicasTest`, and `NodeRoutesTest.shardsAreNotAddedPastWhatTheHeapHolds`.

## A node that has served

At first it started on its small heap with only a warning, and large requests still ended it.

**Fix.** The launcher starts its JVM with the floor in place of the setting (`Replicas.jvmHeapBytes`). That costs up to 192 MB more than the operator asked for, so the changelog has a step. A JVM whose `-Xmx` is set by hand gets no more.

**What lost.** Refusing it would stop a cluster of 0.4.0 that runs well. Smaller budgets would have to refuse requests that the API allows, on some nodes only.

**Tests.** `NodeJvmTest` failed without the fix. `ReplicasTest.aNodeThatStartsLetsRequestsTakeHalfItsHeapAtMost` was expected to fail, and now goes by the heap that the JVM gets.
A real node that 0.4.0 had run on 64m, with one and with three click shards, ran out of heap in its second request of 100,000 clicks. With the fix it took eleven, up to three at once.
