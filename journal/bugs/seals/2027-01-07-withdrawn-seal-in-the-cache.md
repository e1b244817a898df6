# A node showed a withdrawn seal for over 30 s

**Found by** an independent reading of the fixes, made by a model. It was shown in a unit test, and not on a cluster.

**Cause.** When a question to the control shard failed, `SealCache` took its old seal as fresh for another 30 s, though the shard might be back a moment later. It also counted from an answer's arrival, which may be 4 s after the question.

**Fix.** It counts from the question. After a failure it skips the next question only while it hears no leader of the control shard.

**Cost.** While a leader is heard that doesn't answer, each read of an invoice waits up to 4 s for it. A node that can't reach the control shard still shows the seal that it knows, so that invoices can be read.

**Test.** `SealCacheTest`.
