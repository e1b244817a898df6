# The limit of 100,000 tokens (S8)

**Found by** a reading of the manual against the requirements, made by a model.

**How it showed.** The network has 400,000 advertisers, and the 100,001st token was refused. At the limit no operator token could be created either, and the last one can't be revoked
until there is another. So a leaked one worked for good.

**Cause.** The whole table was in the control shard's checkpoint, which is encoded and hashed within 10 s of any change. The limit kept that bearable. Each revocation also walked all tokens
to count the operators.

**Fix.** Each 5,000 changes go into a file, as old seals do, and the checkpoint names the files. The limit follows the leader's heap, one token for each 4 KiB, and is logged with each creation, so that
replicas with other heaps apply it alike. An operator token may pass it while fewer than two work. All of this starts with format version 2; until then the table stays as the release before reads it.

**What lost.**

- *Raising the constant* was the first thought. With one replacement each, 1.2 million changes are about 200 MB to encode on the loop, which is longer than a leader may stand still.
- *Looking tokens up in the files* would free the heap, but every node would need the files, or dashboards would wait for the control shard. I first took this for necessary, and left the bug for lack of time.
  It is not: a network of that size runs with the default heap or more, where the table fits.

**Cost.** A replica of the control shard reads all the files as it starts. A node with a much smaller heap than the leader's can be given more tokens than it holds.

**Tests.** In `TokenTableTest`: `atTheDefaultHeapEachAdvertiserCanHaveATokenAndReplaceIt`, `replicasThatSaveAtOtherTimesSaveTheSame`, `untilTheUpgradeIsFinishedTheTableStaysAsTheLastReleaseReadsIt` and
`atTheLimitTheLastOperatorTokenCanStillBeReplaced`.
