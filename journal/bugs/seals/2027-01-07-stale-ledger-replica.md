# One stale ledger replica stopped all sealing on four nodes

**Found by** the independent check of the clients' histories, made by a model.

**How it showed.** One node of four stopped finishing writes but stayed alive. The day stayed `closing` until that node was killed.

**Cause.** `LedgerPairs` asked the next pair of replicas in each round, and a round needs every ledger shard to succeed. All shards turned in step, and the stale node had
another place in each shard's list, so no round avoided it everywhere.

**Fix.** All serving replicas are asked at once, and the first two that agree with each other and with the leader do. Keeping a pair that worked would also have ended it, but
would still wait out a silent node's timeout in each period.

**Cost.** Every ledger replica now hashes its invoices at a seal, and sums the period before an adjustment, where two did.

**Test.** `SealGuardsTest.oneStaleLedgerReplicaHoldsNothingUp`.
