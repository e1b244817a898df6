# The searches of rules outgrew the heap

Superseded in part by [Listings of raw clicks stay within their room](../../decisions/listing-budget.md).

**Found by** the independent check of the clients, made by a model.

**How it showed.** Three nodes of 512m with 16 shards held 900,000 clicks, with ids of 100 bytes and user agents as sources. Four rules
with a limit ended a node with `OutOfMemoryError`. So did 12 shards with short texts, and 3 shards with Japanese sources.

**Cause.** Each rule, preview and review asked all shards at once, and each shard read 50,000 whole rows for a step. A histogram at a full
collection of such a node had 854,000 `Attempt`s, which with their texts and wrappers took over 300 MB. In that run, with histograms on, no node
ended, but nothing was voided in a minute. The copies of the requests' `buckets`, which were also suspected, were under 10 MB.

**Fix.** No format or message changed.

- All those searches start on the control leader, so they now take turns there, in one `FairQueue`: as many as fit an eighth of the heap
  at 32 MB each, and two at least. That also bounds the answers and the copies of `buckets`.
- A step reads 16,384 rows or 3,640 verdicts, which by calculation fit 32 MB with the longest texts.
- A search of verdicts leaves out their reasons. Retractions and reviews held those, and never read them.
- A review makes its `buckets` once, not for each shard in each step.

**What lost.** Steps that shrink with the number of shards and rules. Each step over an archived segment reads its whole locator, and sends
`buckets` again, so the work would have grown with that number. Now there are three times the steps, whatever the cluster.

**Not covered.** A search that outlasts its 10 s gives up its turn while its shard may still work on it. Listings of raw clicks take no such turns:
they ask one shard at a time for 10,000 rows at most, two for a token on a shard. The node's query threads bound both, and its heap does not.

**Rerun.** No node ended with 16 shards (twice), with 12 shards and 1,200,000 clicks, or with Japanese sources on 3 and on 16 shards.

**Cost.** One rule that voids 900,000 clicks in 100,000 bursts, on three nodes of 4g with 3 shards. The six cores were shared with other clusters and builds,
so the figures are rough. Heaps under 768m, or more than 16 shards, also search fewer shards at once than before. At 512m and 16 shards, retracting 32 rules at once took over two minutes, against 35 s, and ended exact.

| seconds | before | after |
|---|---|---|
| The rule | 45, 98, 46 | 73, 58 |
| Its preview, the best of three | 4.7, 5.7, 9.1 | 11.3, 6.4 |
| The rule, with both builds started together under the same load | 49 | 47 |
| Its preview in that pair | 6.2 | 5.6 |

**Tests.** In `RuleMemoryTest`, each seen to fail before: `searchesInFlightFollowTheHeapAndNotTheShardsOrRules` (60 at once, for 2 or 16),
`aStepOfTheLongestSourcesLeavesRoomForItsCopies` and `aSearchOfVerdictsCarriesNoReasons`.
