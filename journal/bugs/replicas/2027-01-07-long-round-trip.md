# No leader stayed with a round trip of over 0.6 s (H17)

**Found by** a reading of the manual's limits, made by a model. On three real nodes with a round trip of 0.8 s, no shard had a leader.

**Cause.** A candidate gave up before its votes could return, and a winner before its followers' first answers could. Later heartbeats overlap, so they need no longer wait.

**Fix.** Each node takes the quickest of its last eight heartbeats' round trips to each other node. Twice what the farthest has over 0.2 s is added to the wait of an election, for a follower's first answer, for a commit, and for the leader's word that a replica votes.
Below 0.2 s nothing changes, and at any distance the followers miss a leader as soon as before. Safety rests on none of these times.

**What failed.** A longer wait for the first answer alone. The followers then stood before the winner's first heartbeat arrived.

**What lost.** Waits that grow with each failed election. They would also grow while a majority is down, and slow its return.

**On real nodes,** at 0.8 s, all three got ready after a full restart, and two went on after a kill. A batch took 1.6 to 2.5 s. Two of fifteen got `retry` after 4 s, presumably while a lead was moved.

**What stays.** A write takes two round trips and has 4 s, and a heartbeat has 2 s, so some limit remains. Nothing past 0.8 s was run. One far node lengthens the repeat of a failed election in all shards.

**Test.** `LongRoundTripTest.alsoOverOneOf800Ms`, which failed before. It now also asks for readiness and a failover.
