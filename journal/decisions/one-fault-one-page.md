# One fault sends one page

**The problem (K160).** With `deploy/alerts.yml`, one dead node of three sent 18 pages, one for each shard. A lost majority added refused writes, a lagging watermark
for each ledger shard, and a late backup. A bug or an expired authority paged once for each node. A planned restart, growth and removal opened five tickets about elections.

| option | result |
|---|---|
| Leave it to Alertmanager's grouping and inhibition | It is the usual way, but the default then depends on a file that we don't ship, and hosted Prometheus services have none |
| Count by cluster, and hold a symptom back while its cause's *condition* holds | A condition that flaps for under 30 s never pages, but resets the symptom's wait each time. So nobody is paged |
| **Count by cluster, and hold a symptom back while its cause *pages*** | Chosen. `ALERTS` is read within the same group |

A page is never held back by a milder one: a filling disk may page half a day before writes are refused, and that must page again.

**The cost.** Pages lose their `shard` and `instance` labels, and a second node with the same trouble raises a count and sends no new page. `status` names both. Where it doesn't
(a disk that is only predicted to fill, replicas that keep stopping), the summary asks Prometheus for the names. That list came in a random order until it was sorted, which made its test fail four times in six.

Elections must now stay frequent for 20 minutes, which is longer than their range of 15. Counting only those without a hand-over would need a new field in heartbeats.

## The other messages

- `status` said "survives the loss of any 1 of 3 nodes" with one down. It now begins with what is spare now.
- Plain HTTP at a TLS port was "closed the connection" for five minutes. The node now answers in plain text, as web servers do. They use 400, but log shippers drop
  what gets a 400, where they had kept it while the connection failed. So it is 503, and commands end at once on its code.
- A node that was removed in good order was told to keep its disk, since replicas that were invited in the last 30 s are not deleted yet. That took `nodes add` and then `nodes remove`: a founder's removal
  didn't show it. The warning is now left out for a replica that served while its node was being emptied. Having served at all would not do, since a node may be cut off later.
