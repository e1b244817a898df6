# Replicas that had ended stayed on the heap for a minute

**How it showed.** `faults.SmallHeapTest` once ran a node of 512m out of heap in CI, under full requests with the longest ids and sources.

**Wrong guesses.** We suspected requests that no budget counts: a body's parsed copy, and the leaders' backlogs. In the dump, requests took 14 MB.

**Cause.** The same flood, with each node in turn paused for 1.5 s, left up to 490 MB after a full collection. A dump of such a run had six click replicas and six ledger replicas, on a node with three of each.
A replica that changes its [duty](../../../docs/internals/duties.md) ends its run and begins another. The old run's scrubber had a timer of up to a minute on the node's loop, which held the run, and so all its segments and sums.
On a busy machine, replicas begin to store and are needed again within seconds. A restart after a failure did the same, at any size of heap.

No node ran out of heap in these runs, and we had no dump from CI. So that this was CI's failure is an inference.

**Fix.** A run that ends lets go of its replica, and of the proposals, reads and checks that waited for it. Cancelling the scrubber's timers would have left the fault to the next timer.

| runs of 45 s on busy cores | most MB after a full collection | most full collections on a node | requests confirmed |
|---|---|---|---|
| Before | 490; 456 | 54; 31 | 423; 335 |
| After | 264; 185 | 6; 1 | 384; 95, on a far busier machine |

**Test.** `ReplicationTest.aReplicaThatHasEndedLeavesTheHeapBeforeItsTimersAreDue`, which fails without the fix.
