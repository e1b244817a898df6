# Verdicts that take a cluster down

## The problem

| steps | 0.2.0 |
|---|---|
| Send the same 10,000 voids again and again, with long reasons | A node died at the 42nd time and couldn't restart; 9.6 GB stored for 431 MB sent |
| One void repeated 12 million times | The seal took 566 s |
| A rule voids 7 million clicks and is retracted | 13.5 GB on the disks |
| One shard refuses a rule's voids | The others stored theirs again every second |
| Every replica loses one run of histories | Every watermark stood still |

## Histories

An id's history held the text of its first 1,000 verdicts, and was rewritten whole for each. A breakdown of the third row, at a seventh of
its size, showed that this was the cause there too.

| MiB on three nodes: a million clicks voided with a reason of 121 characters, then retracted | 0.2.0 | now |
|---|---|---|
| Histories | 1,665 | 347 |
| Verdicts in the archive | 110 | 111 |
| Logs, which are trimmed to a fixed size | 428 | 408 |
| All | 2,284 | 947 |

A history now holds positions, and a story reads the text from the archive. Reading on found a second way to grow one: a detector that
draws a new verdict id for each retry adds a key each time.

| option | for | against | built |
|---|---|---|---|
| Limit the keys of an id | Simple | Refuses valid voids, and the recount would need the rule | no |
| Every key a value of its own | No large value | Two values for each ordinary void | no |
| **Four keys inline, the rest apart** | An ordinary void costs what it did | A second lookup for a crowded id | yes |

Waiting voids must stay inline, since an attempt has to find them all. So at most 100 wait for one id. The leader refuses further ones before
the log, which keeps the limit out of the rules of counting. A void that finds its click is never refused.

I first kept 0.2.0's whole applier, because that release ended segments by the size of these values, and a replay must end them in the same
places. Once the log's later entries showed those places, a reader was enough, and a node that 0.2.0's histories had killed replays its log in bounded memory.

## The seal

| recount of 12 million repeats, in 128 MiB | result |
|---|---|
| Aggregates in place of 0.2.0's windows | Out of memory in the sort before them, then again in each smaller range of ids |
| **Keep only each day's first and last repeat, while loading** | 1.3 s for the load; the judging sees two rows |

Thinning is wrong if the first repeat is rejected and a later one is not: another void's key expires that day, or a new attempt breaks a tie.
Ids where either is possible are loaded again in full. Millions of repeats on such an id still need the sort.

On three nodes with heaps of 1 GB, on a busy machine:

| steps | now |
|---|---|
| 10,000 voids with 1,024 random characters each, 100 times: 1,076 MiB sent | No node ended. 50 MiB of histories and 1,431 MiB of archive over three replicas; sealed exactly in 6 s |
| One void 12 million times | Sealed exactly in 9 s |
| A rule with a reason of 121 characters voids 7 million clicks and is retracted | 5.2 GiB over three replicas, of which 3.4 are histories; runs that have not merged yet hold each twice |

## A lost run

| option | trouble | built |
|---|---|---|
| The same bytes again, as for locators | The archive doesn't say where generations ended, and runs of 0.2.0 need its encoder | no |
| Replay the run's own days on the older runs and the live index | The run's voids name clicks whose locators have expired, and equal stamps hide where it starts | no |
| **Replay 186 days before it in a scratch index, and name a new file in the checkpoint** | Slow | yes |

The replay uses the code that judged the rows first. It was not timed at Lanternfield's size; at a microsecond a row it would take about a day, so a
backup is the better cure there. The property test loses random runs three times in each history and compares every later answer with the model.

## Rules

A rule's runner now remembers which shards have stored the logged voids, and a retraction logs its progress after each step. Before, any failure
began a retraction again from the rule's first void.
