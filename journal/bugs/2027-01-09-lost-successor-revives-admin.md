# A revoked admin token comes back if its successor is lost too (open)

**Found by** the independent check of the core in 0.4.1, made by a model, from reading the change that repeats lost revocations. It takes lost history, which is beyond the promises.

**The promise.** "A revoked token works again only until such a node is back, and for some seconds more" (`docs/set-aside.md`).

**How it showed.** While node 3 was away, an operator made a token `ann`, and revoked `admin` with it. Node 2 was put back from an image and trusted, and node 1 returned with the lost history.
It repeated the revocation of a finance token. But `admin` got 200 on all three nodes, and `status` was healthy. It still did after `ann` had been made again, and after a restart of node 1.
Two runs showed it, and the second had no finance token and no restart. In the control `ann` was older than the image, and `admin` got 401.

**The cause.** The last operator's token can't be revoked, which is right. But `TokenTable.handle` answers `RevokeAgain` with `DONE` even if its entry is refused when applied.
So `ShardQuarantine` deletes the history, `TokenCache` forgets the token, and nobody is told. By the code, the same holds for any operator's token that is replaced within a lost history.
The refused entry also stays in the log, though `TokenTable.revocation` says that none may.

**A suggested fix,** not tried. Refuse `RevokeAgain` for the last operator before logging it. Keep that history, have `status` name the token, and repeat it until there is another operator. It must not hold up the other revocations.

**The test** is `known-issues/promises/lost_successor_revives_admin.py`.

**Expected to fail:** `TokenTableTest.theLastOperatorsLostRevocationHoldsOnceThereIsAnother`.
