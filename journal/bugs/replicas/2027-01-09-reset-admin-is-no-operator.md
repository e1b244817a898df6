# A lost revocation is not repeated after `token reset-admin`

**Found by** the independent check of the fixes for lost history in 0.4.1, made by a model, from reading the change that keeps the last operator's lost revocation. It takes lost history, which is beyond the promises.

**The promise.** "A revoked token works again only until such a node is back, and for some seconds more" (`docs/set-aside.md`). The one exception is the last operator's token.

**How it showed.** `admin` was revoked, which left `ann` as the only operator. `token reset-admin` made a new admin token, which revoked `ann` in a history that was then lost.
After the node with that history had returned, `ann` got 200 on all three nodes, also after a resend. The list called it "the last operator token that never expires", though the new `admin` worked.
Two runs showed it. In the control the first admin token had not been revoked before the reset, and `ann` got 401.

**The cause.** `DroppedRevocations.again` keeps the admin token's hash only for a revocation of `admin`. So `TokenTable.entryFor` takes the hash in the table, which is that of the old, revoked token, and counts no admin.

**The fix.** The control shard's leader takes the hash from its own configuration, as a node does for an ordinary revocation. It goes into the entry as before, so replicas agree, and no format changes.

**The test** is `TokenTableTest.anAdminTokenThatWasResetIsAnOperatorWhenARevocationIsMadeAgain`. The finder's script passed on real nodes, and is deleted.
