# One shard without a leader took every node from the load balancer (M1)

**Found by** a reading of the manual against the code, made by a model.

**How it showed.** `/health/ready` failed on each node with a replica of that shard, which by default is every node. So a leaderless control or ledger shard stopped all clicks behind a load balancer.

**Cause.** The check took a missing leader for a sign that the node itself was cut off.

**Fix.** It counts only if the node hears no majority of the nodes, or no click shard's leader. A replica that has restarted can't serve without a leader, so after its node's first minute that is excused too.
Within the minute it is not, since scripts take "ready" after a start to mean that all shards work.

**Cost.** A node that hears most nodes, but not one shard's leader, stayed listed, until [a second fix](2027-01-07-ready-though-cut-off.md).

**Test.** `ReadyTest`.
