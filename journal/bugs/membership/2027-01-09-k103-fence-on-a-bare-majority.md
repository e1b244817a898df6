# K103: the fence waited only for a majority of copies

**Found by** the independent check of growth, made by a model.

**How it showed.** Two of a new shard's three nodes linked the parent's files, and the fence came while the third had hardly begun to copy. When one of the two died, the moved clicks were refused,
and `status` said "accepting yes". The late copy also ignored `disk.reserve`.

**Causes and fixes.**

| cause | fix |
|---|---|
| A round of warming ended with a majority | It needs every voter, on its target node, with room above the reserve. The growth names the node that it waits for |
| The opening needs the control shard, which might have had no replica to spare | The fence waits for that too |
| Every copy after the fence could use the reserve | Only that of a replica which began before the fence |
| A replica that had caught up with the empty log counted as serving, and as fit to lead | Not once its opening has taken 2 s |
| `status` went by the map, which gains the child last | It also asks each click shard for its births |

**Cost.** A growth now waits while any node of the new shard is down, full, or copies more slowly than the parent grows. In the script, at `copy.rate=100k`, the fence came after about four minutes, with all 15.5 MiB copied.

**Tests.** `FenceTest`'s three cases in which the fence waits, and `aReplicaThatCannotOpenIsNotSaidToServe`, each seen failing. `HealthTest.idsThatAreFencedCountBeforeTheMapHasTheirShard`.
The three scripts pass, with and without their triggers.

**Tests that had to change.** Two stories of `HandOverTest` let the driver send a fence while a replica of the child was dead or unable to copy. They now deliver the fence that was held up before.
In "parent delivers late", the planted bug "child keeps the outbox" began to show as a hang instead of a wrong count. The void waited a second for the manual clock, which by the sizes lets ticks fill the outbox of 1 KiB.
The story now moves the clock, and demands the same symptom as before.

**A wrong guess.** A first test let a replica's copies fail, and expected it not to serve. It rightly served, from another's checkpoint. Only a slow copy shows the bug.
