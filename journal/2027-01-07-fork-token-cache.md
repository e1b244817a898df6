# After a fork, a node ignores later changes of tokens (open)

**Found by** the independent check of the fixes, made by a model.

**How it shows.** Node 1 has seen five more changes of tokens than the history that wins a [fork](../docs/internals/forks.md), and rejoins without a restart. All nodes are ready, and none shows a problem.
A token is then revoked, with no unreached node in the answer. Node 1 still accepts it 30 s later. A new ingest token gets 401 there, on which senders give up.

**Cause.** `TokenCache` asks for the changes after its version, and that version never goes down. `TokenTable` answers an asker who is ahead with no changes and the asker's own version.
So the node skips as many changes of the winning history as it was ahead.

**Not fixed.** No fix has been tried. Comparing versions would not be enough, since the winning history may have caught up before the node asks.

**Test.** `TokenCacheTest.aRevocationAfterAForkReachesANodeThatFollowedTheLosingHistory`, expected to fail.
