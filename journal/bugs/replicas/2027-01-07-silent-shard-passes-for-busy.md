# A silent shard passed for a busy one again and again

**Found by** an independent check, made by a model, as a lead.

**How it showed.** Two of four real nodes were killed, and a shard with no majority got 48,000 verdicts every 7 s. After each burst, a sender to a sound shard got 429 for about 2 s:
174 of its 568 requests. With the fix, none of 547 did. Clicks take the same code, and were not run; nor was an overload beforehand.

**Cause.** A node refuses whole requests while any shard's queue is full, unless that shard has stored nothing for 2 s. `ShardQueue.admit` began those 2 s anew whenever the queue was empty,
and timeouts empty it too. So the sound shards' items could be refused again after every timeout. An overload makes that likelier, as it leaves a small limit.

**Fix.** A queue that was emptied by failures of a stalled shard stays stalled until the shard answers.

**Left.** In the first 2 s of a silence, a full queue still gets whole requests refused. So long it can't be told from a busy one.

**Cost.** On the click's path, one volatile write for each message, and one read when a queue is empty. It was not timed.

**Test.** `ShardQueueTest`.
