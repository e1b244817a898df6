# K129: undoing `nodes add --shards` grew the old nodes past the limit

**Found by** the independent check of growth, made by a model.

**How it showed.** Two nodes were added to one with `--shards 6`, never started, and were removed. The one node then grew to six click shards, though four is the most.

**Cause.** The limit was checked only when the number was asked for.

**Fix.** A removal that leaves too few nodes for the wanted number stops the growth, in the same entry.

| other option | why not |
|---|---|
| Lower the number to the limit | One node would grow to four shards for good, which nobody asked for |
| Refuse the removal | Removing a dead node must not depend on a growth |
| Stop on every removal | A growth that waits for a dead node would end when that node is removed, which is how an operator lets it go on |

**Test.** `PlannerTest.aRemovalStopsAGrowthThatIsTooLargeForTheNodesThatStay`, seen failing.
