# A fork loses a token's revocation (open)

**Found by** a reading of the fix for [a machine that was put back](2027-01-07-machine-put-back.md), and shown in the simulation. A revocation is confirmed by two nodes. One loses it from its disk, and serves with the third while the other is away. Once all are back, the control shard lists the token as valid.

**Cause.** The control shard rescues nothing from the losing history. No fix was tried.

**Test.** `ForkTest.aRevocationOfTheLosingHistoryStands` is expected to fail. It asks the control shard, and not the nodes' caches.
