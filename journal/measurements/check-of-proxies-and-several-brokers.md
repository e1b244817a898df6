# The check of clients behind proxies, and of Kafka with several brokers

An independent check by a model, on unchanged programs: ab56a95c, and e2b7d067 for the last runs. Everything ran on three cores of one busy machine,
over plain HTTP on loopback, with nginx 1.22.1, haproxy 2.6.12 and Kafka 4.4. It found no lost click and no wrong bill.

## Finds

1. [Behind a TCP balancer, the Java client stays on a node that is cut off](../bugs/clients/2027-01-09-client-stays-on-a-cut-off-node.md).
2. [On a slow path, the Kafka sink starts a batch over for ever](../bugs/clients/2027-01-09-sink-starts-over-for-ever.md).
3. [One row that is too long for a proxy stops `import`](../bugs/clients/2027-01-09-one-long-row-stops-import.md).
4. [After a lost answer, `credits send` says that it credited nothing](../bugs/clients/2027-01-09-lost-answer-credits-nothing.md).

## What held

**The sink.** Three brokers and two workers fed three nodes with clicks and verdicts. A producer aborted about three transactions in ten. Three clicks in ten had a later copy
for another ad, one in a hundred was invalid, and half of the voids were followed by `retract_if_found`. So a change of order would have changed a total.

The tasks reached the nodes only through nginx (bodies of 64 KiB, a timeout of 2 s) and haproxy (1.5 s), both set to repeat a failed `POST`.
Brokers, workers and nodes were killed and paused, connectors were paused and given other numbers of tasks, and the click shards grew from three to six.

| rebalancing | committed records | aborted | ads with a wrong total | invalid records | of those, dead letters | other dead letters |
|---|---|---|---|---|---|---|
| `group.protocol=consumer` | 327,483 | 152,260 | 0 | 2,323 | 2,323 | 0 |
| cooperative, with `max.poll.interval.ms` of 8 s | 317,967 | 135,555 | 0 | 2,341 | 2,341 | 0 |

Each ad's clicks, voids and cost in `/v1/spend` were compared with the producer's own record. These days were not sealed.

**The commands.** Behind a round-robin nginx with its defaults, and with no fault, these exited with 0: `import` of 200,000 clicks, `void` of 5,000 with its preview and retraction,
`status`, `nodes shards` from three to eight, `token create` and `revoke`, `export`, `backup`, `feed`, `sources`, `set-aside resend` and `upgrade status`.
The sealed day had 200,000 clicks, and its export passed `verify`.

Five runs failed in their own set-up and are not counted. Two of those overlapped a change of the checkout, and passed their set-up when repeated.

## Leads

Seen once:

- With `group.protocol=consumer`, a rebalance failed a task with an `UnsupportedOperationException` in Kafka's own `WorkerSinkTask.SinkTaskMetricsGroup.clearOffsets`. The manual could advise against that protocol.
- With everything counted, the group's lag was 6 in one run and 2,618 in the other. Transactions' markers, and probably aborted records, followed the last committed offset. The manual says to alert on that lag.

From reading, and not run:

- A proxy's passing 404 or 403, as an ingress may give while it has no backend, is final in `Delivery.read`. It would fail a Kafka task while the cluster is only away.
- A proxy that repeats a `POST` hides the first try. `token create` would then fail though the token exists, and a click at the border of 24 h could be `REJECTED` though it counts.
- A shipper that keeps its connection may stay on a cut-off node, as in the first find.
- A rule's preview that takes longer than a proxy's timeout is repeated after each 504, and may never be answered.

Not tried: Vector, which neither Debian 12 nor conda-forge offered; proxies with TLS; unclean elections in Kafka; and the sink across a restore, for which the manual has no step that rewinds the offsets.
