# The independent check of the fix for rotten objects

A model that wrote none of them tried to break d67d123e, 9b31f4c6 and 5245c43f, on 2ad1e8ad. The buckets were MinIO behind a proxy, and their cluster had one node. The product is better with each.

| what ran | result |
|---|---|
| A cluster that was put back, a stale `history`, and a passing 503 | [A new bug](../bugs/backups/2027-01-10-stale-history-admits-another-history.md) |
| 16 backups of another cluster, or of one that was founded twice, while reads of snapshots or `history` failed | All were refused, and no object changed |
| Two runs of about 3 minutes with continuous backups and offloading, and 91 bursts of errors, resets and cut answers | The 5 snapshots that were left restored whole, and the buckets' copies were equal. `status` never claimed more than the newest had |
| One offloaded copy damaged and the other throttled, both ways round | Nothing was written or called lost. The copy was mended once the throttling ended |
| `divided_shard_is_not_compared.py` on three nodes, and its control | Each listed 40 ids of 40 |
| 26 kinds of record with two currencies, one or none, through a real broker and worker | Those that share a name are judged in either order. [An older bug](../bugs/clients/2027-01-10-empty-currency-hides-the-costs.md) |
| `BucketAnswersTest`, `OffloadReaderTest` and `DoubtfulRowsTest`, four times | All passed. Their new tests have no sleep or limit of real time |

The first of the two runs looked up 16 clicks that were over 62 days old, which the API rightly refuses. Both verified two of those days' exports.

**Misleading, but harmless.** While pruning fails, `status` calls the newest snapshot old, though newer ones exist. After a passing error, the log says that a bucket "had no sound copy".

**Leads left.**

- While pruning fails, a backup is tried every 20 s and not every 90 s. Each adds a snapshot and reads all the others, so a rotten one that is left for days makes backups slow.
- A backup that passes over the newest snapshot reuses the file numbers of the one before. A pruning that runs beside it, or a late delete, might hit such a file.
- Folders, uploads of several parts, and a change of leader during these faults were not tried.
