# A revoked admin token came back if its successor was lost too

**Found by** the independent check of the core in 0.4.1, made by a model, from reading the change that repeats lost revocations. It takes lost history, which is beyond the promises.

**The promise.** "A revoked token works again only until such a node is back, and for some seconds more" (`docs/set-aside.md`).

**How it showed.** While node 3 was away, an operator made a token `ann`, and revoked `admin` with it. Node 2 was put back from an image and trusted, and node 1 returned with the lost history.
It repeated the revocation of a finance token. But `admin` got 200 on all three nodes, and `status` was healthy. It still did after `ann` had been made again, and after a restart of node 1.
Two runs showed it, and the second had no finance token and no restart. In the control `ann` was older than the image, and `admin` got 401.

**The cause.** The last operator's token can't be revoked, which is right. But `TokenTable.handle` answered `RevokeAgain` with `DONE` even if its entry was refused when applied.
So `ShardQuarantine` deleted the history, `TokenCache` forgot the token, and nobody was told. By the code, the same holds for any operator's token that is replaced within a lost history.
The refused entry also stayed in the log, though `TokenTable.revocation` says that none may.

**The fix.** The leader refuses such a revocation before it logs it. The history is then set aside, so `status` fails, and the list names the token until a resend has revoked it.
A node that has the revocation in memory repeats it at each poll, behind its others, so it takes effect as soon as there is another operator.

**What is left.** The token works until an operator has made another, since otherwise nobody could. A node with no control replica lists nothing.

**The tests** are `LostControlHistoryTest.theLastOperatorsRevocationIsListedUntilThereIsAnother`, `TokenCacheTest.thatOfTheLastOperatorWaitsForAnotherAndHoldsUpNoOther` and `TokenTableTest.theLastOperatorsLostRevocationHoldsOnceThereIsAnother`.

The check's script restarts the node that has the revocation, and runs no resend. On the fix `status` failed and asked for one. With that step added, the token got 401.
