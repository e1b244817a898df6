# After a fork, a node ignored later changes of tokens

**Found by** the independent check of the fixes, made by a model.

**How it shows.** Node 1 has seen five more changes of tokens than the history that wins a [fork](../../../docs/internals/forks.md), and rejoins without a restart. All nodes are ready, and none shows a problem.
A token is then revoked, with no unreached node in the answer. Node 1 still accepts it 30 s later. A new ingest token gets 401 there, on which senders give up.

**Cause.** `TokenCache` asks for the changes after its version, and that version never goes down. `TokenTable` answers an asker who is ahead with no changes and the asker's own version.
So the node skips as many changes of the winning history as it was ahead.

The same followed `lost-disks-are-gone`, on a node that kept running.

**Fix.** A node asks for the changes from one before its version, and the answer must hold the last change that it applied. If the leader's doesn't, the node reads the table anew, and answers 503 meanwhile.
Another replica's answer without it is ignored. No message changed, so it works in the middle of an upgrade too.

Comparing versions would not be enough, since the winning history may have caught up before the node asks.

**Tests.** In `TokenCacheTest`: `aRevocationAfterAForkReachesANodeThatFollowedTheLosingHistory` and `aNodeThatKeptRunningTakesTheHistoryThatTheShardWentOnWith`.
