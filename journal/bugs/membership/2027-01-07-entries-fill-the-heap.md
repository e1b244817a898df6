# Sound nodes ran out of heap while another rebuilt (K42)

**Found by** the independent check of disks and membership, made by a model (`rebuild_heap.py`).

**How it showed.** With 12 shards and a heap of 384m, a sound node ended with `OutOfMemoryError` while the third copied its files.

**Cause.** A leader keeps entries in memory for the followers that answer, up to 64 MiB. That was for each replica, whatever the heap, and a node that lags does so in all its shards at once.

**Fix.** All shards share an eighth of the heap. The same kind of constant was in two more places, which now follow the same share: the 32 MiB that may be on the way to a follower, which a
follower with a hung disk holds until it is written, and the size of an append. With the default heap and three shards nothing changes.

Not waiting for a follower that stores nothing would have cured the script. But one that is slow and moving holds as much.

**Cost.** With many shards for the heap, a follower that lags is served from the log's files sooner, and less is on the way to it: 2 MiB a shard with 128 shards at 4g.

**Test.** `RaftMemberTest.aFollowerThatStoresNothingHoldsOnlyTheShardsShareOfMemory`.
