# The independent check of users' tools

A model that wrote none of the fixes made it on 2027-01-09, on the unchanged programs of 0594ce58. All ran on loopback, on three cores of a busy machine, with Kafka 4.4, syslog-ng 3.38, haproxy and Chromium.

## Finds

Each showed in two runs of two, and not without its trigger.

1. [A charge is entered as a credit if its direction's column has another name](../bugs/replicas/2027-01-09-charge-marked-otherwise.md).
2. [After *Understood*, the console enters an unanswered credit twice](../bugs/clients/2027-01-09-understood-credits-twice.md).
3. [With `Flatten`, the sink bills a null cost at its default](../bugs/replicas/2027-01-09-flatten-bills-a-default.md).
4. [A node that gets only heartbeats honours a revoked token past the minute](../bugs/access/2027-01-09-heartbeats-keep-a-revoked-token.md).

## What held

Each row is one run.

| what ran | result |
|---|---|
| Two Java clients and syslog-ng, with the manual's settings and a binary or other bad line each second. One node was cut off for 90 s, two were cut from each other for 80 s, and one was paused for 66 s | All 282,095 clicks were counted once, and no count went back. The shipper was at most 300 lines behind at each look, and `rules list` always answered, within 8 s |
| The minute's limit on tokens, in that run and with two nodes that were cut apart | The cut-off node answered 503 from about 70 s on. A node that had lost only the control leader went on serving. With the control shard dead, `status` and `clock` still worked |
| K141: `ca.key` lost and a node killed, `add-ca` twice, `renew`, `nodes replace`, `drop-ca`, and another node killed | All 600 clicks were counted, and the cluster was healthy |
| The same, but the node returned by itself and was given both steps' files while it ran | It refused them, as the manual says, and stayed unready. Its log names the cause, among 3,629 warnings about handshakes in about two minutes |
| K143: its two scripts, and a reading of the alerts | Both passed. Each aggregate goes by `job` |
| 18 kinds of record through `JsonConverter` in five set-ups, and 12 as bytes | But for the third find and the name `Currency`, each was billed as written or was a dead letter. No task failed |
| While the cluster time lagged, an early click and then a timely copy of its id, by the API and by the sink | The copy waited, and the first won. That closes an earlier lead |
| 17 odd bodies with `on_rejected=continue` | 200 and under 2 kB, but 400 for a whole body in UTF-16 or gzip |
| 150 spellings of two files, as dry runs of `import` and `credits send` | 95 gave the original's result. In the others rows were refused, or the change meant something else. None was seen to be misread |
| A clean clone's build. From the release archive, in a folder with a space and with no `JAVA_HOME`: the README's demo and first click, and most steps of four guides | All worked. The loop in `month-end.md` gets 404 for the days before a cluster's first |

## Changed tests

These were read, and not run.

| test | as strict as before? |
|---|---|
| `TokenCacheTest` | Stricter: the hour is still required, now of clicks, and the minute is new |
| The simulation's `TokenUsers` | As strict for revocations, since it asks as the most lenient sender does. No simulation checks the minute, so its silent data lane can't show the fourth find |
| `BalancerTest`, `ConsoleMoneyTest`, `ShippedLinesTest`, `PatienceTest` | Marks of known issues were removed, or cases added |
| `PartitionTurnsTest` | It was deleted, for a case that counts tries. Nothing now bounds the time of a round over several waiting partitions |

## Leads

Seen once:

- With the control shard dead for a minute, `set-aside list` and `upgrade status` get 503 and keep trying. In 0.4.0 their routes answered. The cost of the minute's limit doesn't name them.
- Such a node, with one replica a shard, says that it is ready while it refuses all reads.
- A void from the console that is held up, repeated after a reload and then retracted, voids the click when it arrives. The reload draws a new `verdict_id`.
- A shipper's whole body in zstd with no `Content-Encoding`, in UTF-16 with no mark, or as one JSON array gets 200, and nothing is stored.

From reading:

- No page says to rewind the Kafka sink's offsets after a restore, or how. Without that, the gap's clicks are never sent again.
- `hearsMostOfControl` also ends a cut if those nodes are up but their replicas can't serve, as after a reboot in a bare majority.
- `certificates` takes the view of any one node. With no key, an isolated one makes it pass over the live majority.

Not tried: Vector and Fluent Bit, which conda-forge did not offer; rsyslog; Avro converters; unclean elections in Kafka; a proxy's passing 404; and the sink's turns on a real broker after a long stop.
