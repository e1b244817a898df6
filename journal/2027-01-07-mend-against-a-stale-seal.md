# Sound replicas report a mend against a seal that is about to be withdrawn

**Open. No fix has been tried yet.**

**Found by** the independent check of the fix for [a seal that is lost in a fork](2027-01-07-seal-lost-in-a-fork.md), made by a model.

**How it shows.** Of four nodes, one is down across a seal, two others lose their disks, and the operator creates `lost-disks-are-gone`. A click shard goes on from the old log.
Each of its replicas logs that its voids "still differ from the recount", and `status` lists a mend of the kind `decision`, which is never taken back. A second later the seal is withdrawn.
The replicas' state is right, and the days seal. It showed in 3 of 3 runs, and not when the first node stayed up.

**Cause.** `DecisionChecks` asks for the seal's digests as soon as the shard's stamp passes the cut, and gets those of the lost history before `SealBasis` has withdrawn the seal. It gives up, and goes on to the next day.
By reading, the day is then never compared with its new seal, and neither is it on a shard that had checked the old one.

**An idea.** The answer to `Judged.Get` could carry the seal's cut position and rows digest, and a replica could wait while its own archive differs. That changes a message.

**Test.** `StaleSealTest`, marked `@KnownIssue`.
