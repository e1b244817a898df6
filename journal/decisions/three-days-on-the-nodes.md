# Nodes keep 64 days, also with buckets

**Problem.** With buckets, a node of a full-size cluster still holds 66 days, or 6.5 TB. If a day left three days after its seal, that would be 2 TB.

**Decision.** It was not built. Nothing here was measured: the figures are estimates from the sizes in [sizing](../../docs/sizing.md#disk) and assumed list prices, for five replicas on five nodes.

| plan | TB a node | the nodes' disks over five years |
|---|---|---|
| Today; with a cheaper cold disk | 6.5 | $190,000; $126,000 |
| The archive leaves after three days | 2.0 | $60,000 |
| So do the locators and the recount's indexes | 0.95 | $28,000 |

## What stands in the way

It ends [the first safety rule of offloading](offloading.md#the-safety-rules), that no write reads a bucket. By the code, these would have to change first:

| today | needed |
|---|---|
| Applying a backfill may read 17 days of verdict files, and the rebuilds of lost files read old rows, on a replica's loop | The leader finds those rows off the loop and logs them. Otherwise a bucket that hangs stops live clicks |
| `OffloadReader` fetches a MiB at a time, since a receipt has a hash for each. A void would pull about 5 MiB | Reads of single pages. Their CRCs can't tell which bucket lied |
| The recount fetches whole files. Scattered old voids would pull all 4.2 TB each night | The same |
| A node that begins to follow a shard indexes 125 days | It would read them all from the bucket, where it now reads half |

An old void would then cost about 14 requests, or $6 a million, and wait 0.1 s where a disk takes 0.5 ms. The smaller disks save $36 to 71 a day, which 6 to 12 million old voids use up.
At 1% voided a day has 20 million. So whether it pays at all depends on how old real voids are, and we have no such data.

The other cost of a large node, the day that a new one needed before it voted, has a remedy of its own: it copies the recent days first.
