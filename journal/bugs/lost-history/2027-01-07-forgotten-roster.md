# A control shard that had lost history forgot nodes that served

**Found by** the independent check of the operator's tools, made by a model, on real nodes.

**How it showed.** Two nodes were added while a node of `control-0` was down. The shard's other two disks were lost, and it went on from that survivor. `nodes list`
lacked the new nodes, `nodes add` gave out an id again, and three changes later the short list replaced the true one everywhere, so two shards had no leader.

**Cause.** The shard counted on from its own version of the roster, and never looked at the nodes' copies, which were newer.

**Fix.** Only a committed roster is ever copied, so a newer copy shows lost history, whatever lost it. The leader takes it back. It asks its own node before each round of moves
and each read, and every node before a change. It logs the copy once for each lost version, so no format changes, and replicas of the last release follow.

**Test.** `ForgottenRosterTest.theControlShardTakesBackTheRosterThatTheNodesKnow`, seen failing.

**Cost.** A change of the nodes waits up to 0.5 s for a node that is silent.

**Still open.** If the nodes are changed while every node that knows the lost changes is away, there are two lists. An id can then be given out twice, and the list with the higher
version wins when they meet. The leader can't tell that from nodes that are merely down, and waiting for all would forbid replacing a dead one. A merge of the lists was not tried.
Since 0.4.0 the admin folder remembers the last id, so `nodes add` gives none twice: see `ShutOutTest.norOneThatWasGivenOutInAHistoryThatNoNodeHas`. A caller of the API must give `after_id` itself.

**Why no leader can give the right id.** Take two histories. In one, nodes 4 and 5 were added while the survivor was down, and are away now. In the other, nothing was added. The survivor's disk, the new machines and every message
that arrives are the same in both, so the leader does the same in both, and the next id is 6 in one and 4 in the other. These were thought through, and none was built:

- Waiting for the nodes that may know. In the second history there are none, so the cluster could never be changed again.
- Skipping ids after a loss. Every id up to the last that has no seat counts as removed, in the last release too, so that would shut out nodes 4 and 5 with their data.
- Merging when the lists meet. Two machines then have one id, in their settings, disk labels and logs, and one of them must still go.

Ids drawn at random would avoid the clash, but would be a new format of the roster and a new rule for removed nodes, and the two lists would still need a merge.
