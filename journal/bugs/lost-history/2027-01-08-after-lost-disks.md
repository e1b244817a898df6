# The consent stayed on a drained node, and a survivor was called lacking

**Found by** the independent check of the fixes, made by a model, as a lead.

**How it showed.** Of four nodes, node 1 is drained, 3 and 4 lose their disks, and 2 restarts. `status` said "it lacks nodes 2, 3, 4", as if there were no survivor.
After the runbook's step, `lost-disks-are-gone` stayed on node 1.

**Cause.** The status named each voter that doesn't serve, and a restarted replica serves only once it has a leader. A node kept the file while it had no replica, since a new machine learns of its replicas late.

**Fix.** A voter whose own log names it as one is not lacking. A node with no replica deletes the file once it knows that it should have none.

**Left.** An emptied node that has fetched the log but doesn't vote yet is not called lacking. The status says that it is catching up.

**Tests.** `HealthTest.aRestartedSurvivorIsNotLackingButAnEmptiedNodeIs` and `MovedReplicaRevivalTest`. The case above was run again on four nodes.
