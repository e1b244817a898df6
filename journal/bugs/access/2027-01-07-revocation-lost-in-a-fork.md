# A fork lost a token's revocation

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** a reading of the fix for [a machine that was put back](../lost-history/2027-01-07-machine-put-back.md), and shown in the simulation. A revocation is confirmed by two nodes. One loses it from its disk, and serves with the third while the other is away. Once all are back, the control shard lists the token as valid.

**Cause.** The control shard rescued nothing from the losing history.

**Fix.** `ControlSalvage` keeps the revocations of the entries and the checkpoint that a replica drops, and the leader logs them again with their first time and author. It spares a token that was created later,
and the last operator token, since its successor may have been lost with that history.

**Cost.** A revocation that was answered `unknown` may take effect when its node returns. Nothing undoes a revocation, so it can't come out of order. The token works until that node is back. It needs format version 2.

**Tests.** `ForkTest.aRevocationOfTheLosingHistoryStands`; in `TokenTableTest`, `theRevocationsOfADroppedCheckpointAreMadeAgainButForTheLastOperators` and `aRevocationThatIsMadeAgainSparesALaterTokenOfThatName`.
