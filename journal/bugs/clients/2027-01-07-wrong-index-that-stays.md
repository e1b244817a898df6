# A wrong index of old rows stayed on its node

**Found by** a model's reading of the manual's limits. It takes an index that is wrong though its checksums hold, and was never seen on real nodes.

**How it showed.** The node's recount was overruled, and the day sealed right. But the node used the same index on later days, and kept its wrong recount for the checks of its click replica.

**Fix.** Once the ledger agrees with the recounts, the sealer sends `recount.forget` to each node that gave other figures. That node drops its recount and all its indexes. Sending it to both sides of
a dispute would be simpler, but the sound node would then index its days again while the seal waits.

**Limit.** The message is sent once, and only in format version 2. If it is lost, the next dispute sends another.

**Tests.** `WrongRecountTest`, and `RecountServiceTest.anOverruledNodeDropsItsIndexesAndCountsAgain`.
