# A node that is cut off honoured revoked tokens without end (S2)

**Found by** a reading of the manual against the requirements, made by a model. Shown in a unit test.

**How it showed.** A revocation lists the nodes that it did not reach. These went on honouring the token for as long as they were cut off. Such a node serves little, but with fewer replicas than nodes
its side of the cut may hold a majority of some shard.

**Cause.** The token cache had no age limit, so that clicks never depend on the control shard.

**Fix.** After an hour in which a node has heard neither the control shard's leader nor most of that shard's nodes, it answers every token with 503. Status and health still answer, to say why.

**What lost.** A plain limit on the time since the leader was heard is simpler. But a control shard that is down on nodes that are up would then stop all clicks, and after a day lose them. While
most of its nodes are heard, no revocation can be committed out of this node's reach, so there is nothing to guard against. The design review proposed a limit for staff only, for fear of that same outage.

**Cost.** If most of the control shard's nodes are dead for an hour, shards that still have a majority stop too. With the default replicas that takes half of the nodes or more.

**Tests.** `TokenCacheTest.aNodeThatIsCutOffForAnHourHonoursTokensOnlyToSayWhy`, and `aControlShardWithoutALeaderStopsNoTokenWhileItsNodesAreHeard`.
