# Two leads on the cluster time

Both come from the independent check of the clocks, made by a model, which had no time to show them. They were shown here in unit tests only.

## Two nodes of five could confirm a time

With three replicas, the clock's quorum is two. Two nodes that were cut off and had wrong clocks took a confirmation, and a confirmation overrules all nodes. It now takes the agreeing
clocks of most of all nodes. The cost: with half of them down, nobody can confirm, though traffic still pulls. Resuming after a stop keeps the smaller quorum, since a shard must be able to
serve on it. Test: `NodeClockTest.aShardsQuorumThatIsAMinorityOfTheNodesConfirmsNothing`.

## With every `clock` file lost, `backup` pruned the snapshot from before a leap

Such nodes start at the wall clock, and count no leap. Pruning now also takes it for a leap when the stamps get ahead of the backup machine's own clock by 5 minutes more than at the snapshot
before. Test: `PruningTest.aLeapThatTheNodesDidNotCountShowsByTheBackupsOwnClock`.

The leap itself is still made, and is missed if that machine shares the wrong time. A second copy of the file on the data disk would prevent it, and was not tried: it takes the loss of every
configuration folder together with wrong clocks.
