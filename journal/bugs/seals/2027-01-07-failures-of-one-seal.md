# Four ways in which one seal could stop a shard, or itself

**Found by** an independent review of the code, made by a model. They were leads from reading, and each is now shown by a test that failed.

| lead | cause | fix | test |
|---|---|---|---|
| A round of adjustments passed 16 MiB from about 110 shards, and stopped each ledger leader in turn | Each of 20,000 windows names every recounting node, and `Applier` threw at the size | A round is bounded in bytes too. An entry that is too large is refused, and stops nothing | `SealGuardsTest`, `ReplicationTest` |
| Two right recounts could disagree for ever after a real difference | Their lists were compared with the sums of zero, which depend on the slicing | Those are left out | `SealGuardsTest` |
| An exception while writing a statement ended the ledger shard, dashboards too | The close is in the log, so every replica met it again | It counts as a wrong statement: the seal waits and says why, and the statement is written again after a pause | `WrongOutputTest` |
| So did a merge that failed its check | A restart only merged the same files again | The inputs stay in use, and the merge is done again after a pause | `WrongOutputTest` |

A damaged file or a disk's error still stops the replica, since that is how it is repaired. So does a failed flush, whose input is in memory and is made anew by a restart.

**Cost.** With over about 25 shards a round mends fewer windows.
