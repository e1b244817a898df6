# The Kafka sink commits what is confirmed

A console consumer that was piped into `import`, and killed during an outage, lost 5,000 of 5,000 clicks. It commits what it has printed, and a pipe carries no confirmation back.
[The sink](../../docs/kafka.md) is the answer.

| option | outcome |
|---|---|
| A Kafka Connect sink | Chosen. Connect brings groups, converters, secrets and dead letters. The plugin is 6.5 MB, of which the sink's own jar is 23 kB. |
| A `clickledger consume` command | We would write all of those again, and ship Kafka's client with every node. |
| Nodes read the topic and keep offsets in their log | Ids already make a repeat harmless, so it would add no exactness. |

The client is compiled for Java 17, so that workers on 17 can load it. That took named lambda parameters, a few newer library calls, and a plain thread for name look-ups.

## Offsets

`put` returns only when each record is confirmed or a dead letter. Otherwise it throws `RetriableException`, so that the consumer keeps polling and stays in its group.

**That is not enough, though the first prototype assumed so.** When Kafka 4.4.0's `WorkerSinkTask` has a partition revoked during a retry, it drops the waiting records but keeps their offsets in `origOffsets`.
If the partition comes back and the next poll is empty, that empty `put` succeeds, and the offsets are committed. So the task keeps its own offsets, and `preCommit` gives only those.

`RealKafkaTest` forces a rebalance while the cluster has no majority, and then kills the worker. Its first version also passed with Connect's own offsets, because records always came before the poll ended.
With a large `fetch.min.bytes` they come later. Connect's offsets then stood at 3,986 records, when at most 3,245 could have been confirmed.

The price is that a record that never reaches the task, such as one that a transform filters out, is committed only with the next that does.

Connect picks the waiting records of a revoked partition by their topic after the transforms. If a transform gives one topic the name of another, a cooperative rebalance can drop records of a partition
that stays. So the task remembers which records must come again, and stops if others come without them. This comes from reading the source, and is tested without a worker.

A connector can't set its consumer's isolation level or read the worker's, and Kafka's default reads aborted transactions. So the sink demands the override.


Several batches under way would need a queue of offsets, and could reorder a void and its retraction. I did not build that. Four tasks with batches of 10,000 already keep a worker's core
95% busy, at 182,000 to 227,000 clicks a second. With batches of 500 it is about 65% busy, at 110,000 to 119,000.

Those are three stretches of one run, over 12 million JSON clicks of 140 bytes in LZ4. The worker had Java 17 and one core of a busy AMD EPYC. The broker and three nodes shared three more, with TLS on loopback. A second of the worker's CPU time sent 185,000 to 238,000 clicks, or 166,000 to 196,000 with batches of 500.

## Rejections

These come from reading Connect's source:

- With `errors.tolerance=all` and no dead-letter topic, it skips what a converter can't read before any task sees it. So the sink refuses those settings.
- It waits for dead letters before a commit. But if one has failed, it forgets that future, and commits as it closes the task. So `put` waits for them itself.
- It leaves out a write that has already ended when `report` returns, even a failed one. The sink gets a future that has succeeded, and at first it committed such a record.

| for a write whose outcome is hidden | outcome |
|---|---|
| Name Connect's metric in the manual | The first answer. The record was still skipped. |
| Check the size first | The sink sees neither the producer's limit nor the original bytes, and size is only one cause. |
| A producer of the sink's own | Not built. It needs the brokers' addresses and secrets a second time, and lacks the original bytes. |
| Believe only a write that is seen under way | Chosen. Any other is repeated, and the task stops after ten. A good write that ends that soon costs a second dead letter. |

Connect never waits for the dead letters of converters and transforms. The sink can't tell their gaps in the offsets from those of transactions, compaction or filters.
Refusing converters together with `errors.tolerance=all` would let one late click stop a topic in Avro. So that limit stays, and the manual states it.

| for a `too_old` record | outcome |
|---|---|
| Stop the task | Nobody could miss it. But one late phone would stop all billing, and at the head of a day's backlog each minute's stop loses another minute of clicks. |
| A dead letter, and the alert `ClicksRejected` | That needs 1% for ten minutes. A backlog's oldest clicks pass in seconds. |
| An alert on every such click | A trickle of late phones would keep it firing. |
| A dead letter, an error in the log, and an alert on a rise | Chosen. `ItemsTooOld` fires when the last ten minutes hold over half of the hour's. One click after a quiet hour is enough, and it serves every other sender too. |

## Fields

The sink only renames, so the rules for values stay in the gateway alone. It drops a click's unknown fields, which may be large or personal. It keeps a verdict's: the gateway refuses a verdict
with `percent` or `dry_run`, and without that field it would void the whole click.
At first that held only at the top level, so `click_id=/payload/id` lost `/payload/dry_run`. Now the fields beside a mapped one move up with it. A click's `currency` could be lost likewise, and such a click is now rejected.
