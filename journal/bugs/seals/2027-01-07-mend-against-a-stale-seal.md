# Sound replicas reported a mend against a seal that was about to be withdrawn

**Found by** the independent check of the fix for [a seal that is lost in a fork](../lost-history/2027-01-07-seal-lost-in-a-fork.md), made by a model.

**How it showed.** Of four nodes, one is down across a seal, two others lose their disks, and the operator creates `lost-disks-are-gone`. A click shard goes on from the old log.
Each of its replicas logs that its voids "still differ from the recount", and `status` lists a mend of the kind `decision`, which is never taken back. A second later the seal is withdrawn.
The replicas' state is right, and the days seal. It showed in 3 of 3 runs, and not when the first node stayed up.

**Cause.** `DecisionChecks` asks for the seal's digests as soon as the shard's stamp passes the cut, and got those of the lost history before `SealBasis` had withdrawn the seal.
It gave up and went on to the next day, so that day was never compared with its new seal.

**Fix.** Before the control shard gives digests, it runs `SealBasis` for the shard that asks. If that has lost its part, the seal is withdrawn at once, and the replica asks again until there is a new one.
A shard that has kept its history need not check again, since the new seal has the same digests for it.

**The option that lost.** The answer could carry the seal's cut, and a replica could wait while its archive differs. That would be a second test of lost history, and one that can wait for ever for a seal that nothing withdraws.

**Cost.** Each replica's daily check reads two days of its leader's manifest once. It needs format version 2.

**Test.** `StaleSealTest`.
