# After a long stop, the Kafka sink's quiet partitions made its busy ones too old

**Found by** the independent check of the fixes for clients and connectors, made by a model. It is what [the fix of K111](../time/2027-01-09-k111-sink-and-the-lagging-clock.md) left.

**The promise.** `time.md`: a sender that works through its backlog in order loses none of it to `too_old`. `kafka.md`: with a timeout under 50 s, "no partition misses a step of the cluster time".

**How it showed.** All nodes were down for 40 h. One task of the manual's connector read two topics of eight partitions, keyed by click id, with 320,000 and 80,000 clicks of those hours.
27,004 clicks of the busy topic became `too_old` dead letters, and were not billed. With 200,000 in each topic, all counted. The dead letters can be backfilled.

It takes a task with enough waiting partitions to fill two polls in a row. Four tasks, each with three quiet partitions of 2,500 clicks and three busy ones, lost nothing.

**Cause.** The consumer hands over about 1 MB of each partition in turn. That is a few hours of a busy partition, and over a day of a quiet one, whose clicks then get `retry` until the time steps.
`ClickLedgerSinkTask.put` tries each such poll for the whole `clickledger.timeout.ms`. The timeouts add up, here to three minutes a round, and meanwhile no busy partition is read.
The cluster passes a backlog that is silent for a minute.

**Fix.** The sink's client hands records back after one try if all that are unconfirmed are only ahead of the cluster time, and the task then pauses for 50 ms. The client knows that by the answer's detail,
which nodes of 0.4.0 give too. A short timeout for every turn was not built: a batch that must be halved for a proxy would never get through in it.

**Cost.** While the time lags, a task reads and sends its waiting records more often than twice a second. A task with hundreds of waiting partitions may still need over a minute for a round; that was not run.

**Tests.** `ClickLedgerSinkTaskTest.aPartitionThatWaitsForTheClusterTimeGivesUpItsTurnAfterOneTry`, which counts tries where the check's test timed them, and `EarlyClickTest`. The check's script passed on a real broker, in its one run.
The run of its control failed in the set-up, where the script's producer hung.
