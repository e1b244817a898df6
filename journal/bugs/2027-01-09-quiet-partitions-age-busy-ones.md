# After a long stop, the Kafka sink's quiet partitions make its busy ones too old (open)

**Found by** the independent check of the fixes for clients and connectors, made by a model. It is what [the fix of K111](2027-01-09-k111-sink-and-the-lagging-clock.md) left.

**The promise.** `time.md`: a sender that works through its backlog in order loses none of it to `too_old`. `kafka.md`: with a timeout under 50 s, "no partition misses a step of the cluster time".

**How it showed.** All nodes were down for 40 h. One task of the manual's connector read two topics of eight partitions, keyed by click id, with 320,000 and 80,000 clicks of those hours.
27,004 clicks of the busy topic became `too_old` dead letters, and were not billed. With 200,000 in each topic, all counted. The dead letters can be backfilled.

It takes a task with enough waiting partitions to fill two polls in a row. Four tasks, each with three quiet partitions of 2,500 clicks and three busy ones, lost nothing.

**Cause.** The consumer hands over about 1 MB of each partition in turn. That is a few hours of a busy partition, and over a day of a quiet one, whose clicks then get `retry` until the time steps.
`ClickLedgerSinkTask.put` tries each such poll for the whole `clickledger.timeout.ms`. The timeouts add up, here to three minutes a round, and meanwhile no busy partition is read.
The cluster passes a backlog that is silent for a minute.

**Suggested fix,** not tried. End a `put` after one try if its unconfirmed records are only ahead of the cluster time, and pause briefly instead. Until then, lower the timeout so that a round of all partitions takes under 50 s.

**Tests.** `PartitionTurnsTest`, and `known-issues/connectors/quiet_partitions_age_busy_ones.py` in the resources of the system tests.
