# A page that was damaged on every replica stopped the shard at each retry (H7)

**Found by** a reading of the manual's limits, made by a model, and shown on three nodes. With one archive file damaged on all, each retry or void of a click in it was answered 503 after 4 s. Meanwhile it stopped each of
the shard's replicas in turn, and new clicks took up to 2.2 s.

**Cause.** A lookup that meets damage stops its replica, so that the restart fetches the file. It did so also when the last restart had found no copy.

**Fix.** A replica that has started without the file refuses the request that needs it, and names the file. A request's reads are now finished before it joins an entry, so no other fails with it.
On the same three nodes the refusal took about 50 ms, and nothing stopped again. Once the file was put back on one node, the retry was a duplicate.

The refusal is `overloaded`, since a gateway repeats an `unavailable` one until its deadline. The first stop stays: it passes the lead on while another replica has a sound copy.

**Left.** A gateway joins requests, and all items of that message for the shard are refused, to be sent again. Refusing single items needs a status that the frozen format lacks. The bytes
themselves come only from a backup.

**Test.** `ClickLeaderTest.aFileThatIsDamagedEverywhereRefusesOnlyTheRequestsThatNeedIt`.
