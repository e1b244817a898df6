# After a long stop the Kafka sink held the clock back, or aged its own backlog (K111)

**Found by** the independent check of clients and connectors, made by a model.

**How it showed.** All nodes were down for 40 h. With the backlog in one partition, the cluster time stayed 16.5 h behind, and all live clicks got `retry`. With two partitions, a fifth of it became `too_old` dead letters.

**Causes.** After each timeout the sink sent its whole poll again. The cluster took the confirmed records for old clicks that were still coming, and kept them valid, so the newest never were.
And Connect puts the same records until they succeed, so one partition pulled the time to the present before the other was read.

**Fix.**

- A node remembers the hashes of the last 131,072 to 262,144 clicks that it took while lagging, and a repeat says nothing about the time. That also covers shippers, which repeat whole requests.
- The sink remembers which records are settled, and sends only the others.
- It no longer throws `RetriableException`. It rewinds each partition to its first unconfirmed record, which drops that partition's fetch, so the consumer hands over the others'.
  No record now waits inside Connect, so the guard against Connect dropping such records in a rebalance is gone.

**Not chosen,** by reasoning. Pausing the partition needs a rule for resuming it, and each that we thought of starved some partition or parsed event times in the sink. Buffering a poll for each partition has no good bound.

**What remains.** The turns rest on the consumer's order of fetches, which Kafka doesn't promise. Each quiet partition's turn can take `clickledger.timeout.ms`. A partition with under a hundredth of the clicks can be passed like any sender.
A sender that repeats a request of over 17.5 h whole is told `too_old` for clicks that it was told were accepted. They are billed.

**Tests.** `BacklogTest.aRequestThatIsRepeatedWholeDoesNotHoldTheTimeBack`, and in `ClickLedgerSinkTaskTest`, `anUnconfirmedRecordHoldsBackItsOffsetAndIsAllThatIsSentAgain` and
`onlyThePartitionThatWaitsIsReadAgainWhateverATransformCallsIt`. Both of the check's scripts pass on a real broker, with and without their controls.
