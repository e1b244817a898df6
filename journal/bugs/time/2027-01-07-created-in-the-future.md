# The clock of the machine that ran `init` became the stamps (K8)

**Found by** the independent check of the clocks, made by a model.

**How it showed.** `init` ran on a machine two days ahead. Every valid click was rejected as `too_old`, and `status` said healthy.

**Cause.** `createdAtMs` is each shard's first stamp, stamps never go back, and nothing compared it with the nodes' clocks.

**Fix.** A leader that has never stamped past the creation refuses writes while that is over 30 s ahead of the cluster time. Senders get `retry`, and
they and `status` are told the time, its source and the cure. So one machine's clock makes no stamp, and no click is judged by it. A small error
ends by itself. A cluster that was confirmed backwards has later stamps, and is not touched.

**Not built: taking the clicks all the same.** The creation also fixes the first billing period, which every shard, the recount and the admin folder
take from their own copy of the definition. The founders would have to agree on another and rewrite it, and a node that is added later would get the old one.
Dating the creation back by a margin only moves the limit, and seals empty days. The cluster holds no click yet, so creating it anew loses nothing.

**The check's script** waits for both clicks to be accepted, and so times out. With the same steps, and judged by "no click is rejected, and `status` names the
cause", it passes; before the fix both were rejected.

**Costs.** One comparison a request. A cluster that is in this state at the upgrade refuses writes until its time of creation.

**Test.** `UncertainTimeTest.aClusterThatWasCreatedByAClockAheadOfTheNodesStampsNothingUntilThatTime`.
