# Verdicts

## The problem

One click in a hundred is voided: 20 million verdicts a day, 1.2 billion within the 60 days in which they can be repeated or
retracted, and bursts of 50,000/s. They may come before their click, twice, or retraction first. Every replica must reach
the same answer without stalling its log, and the 99% of clicks that no verdict names should pay nothing.

## Where the state lives

| option | figures | built |
|---|---|---|
| A heap map | About 200 B a verdict: 240 GB | no |
| RocksDB | 5,100–5,400 ns a lookup and insert in the dedupe trial; its own files and checkpoints beside ours; can't run in the simulation | no |
| A flag beside the id in the id index | That index is immutable and lasts a day; verdicts need 60 | no |
| **Immutable hash-sorted runs with Bloom filters** | See below | yes |

The key is the click id, and the value is that id's whole history. The alternative, a key per verdict id, needs a second key
per click for the count of standing voids, and a range scan when a click arrives. With one key a verdict costs one lookup, and
nearly all are misses that the filters answer. The price: an id with *n* different verdict ids costs O(*n*) for each log entry
that touches it. Repeats of one verdict add nothing after the first 1,000.

Runs are cut at checkpoints and merge in aligned groups of four, so all replicas make the same files and can repair each
other's. Merging stops at 8 days, and expiry deletes whole files. A history older than 62 days reads as empty even while its
file exists, so the moment of deletion can't change an answer.

One case decided that histories expire whole. A void from day 0 can no longer be retracted on day 100. If a second void from
day 59 is retracted then, the click must stay void. Expiring verdicts one by one would reinstate it.

In one process on a busy machine, 3 million voids on random recent clicks took 7 to 12 µs each on the loop, half of it to read
the click from its segment's files, and 1.2 to 2.4 µs off it. They took 80 bytes each on disk. So 50,000/s over three shards is
a fifth of each loop. On three nodes, `bench --scenario old-verdicts --scale 0.1` stored 2.1 million attempts, let a week pass,
and voided a million of those clicks; the whole run took 35 s and was exact. Lookups with 60 days of cold runs were not measured.

## Voids that wait for their click

A lookup per click would cost more than the dedupe itself. Instead each replica keeps 32-bit fingerprints of the ids for which
a void began to wait today or yesterday. While both sets are empty, a click checks one boolean; otherwise, one hash and two
probes. At first fingerprints left only with their day, since two ids may share one. But in the
generator's traffic many voids come a moment before their click, so the sets grew, and probing them cost 50 ns a click.
Now fingerprints are counted, and leave when the wait ends. A Bloom filter of fixed size was considered:
it bounds memory, but a large one is wasted on every quiet shard and a small one fails just when it is needed. The sets take
16 to 32 bytes per waiting void, for up to two days, and nothing else bounds them.

## Voids on clicks older than the horizon

| option | trouble | built |
|---|---|---|
| Every replica reads the archive while applying | A cold read stalls all clicks behind it, and a follower may not hold the file yet | no |
| Log the void, look up later, and log the finding | The answer (`accepted` or `pending`) waits for two entries, and batches and cuts must be held back meanwhile | no |
| **The leader looks up first, and logs the void with its finding** | The finding may be stale | yes |

A finding can be stale in two ways. The click may arrive between lookup and apply, but then it is inside the horizon, where
apply looks by itself. Or the clock may jump, so that a click which needed no lookup has left the horizon. The leader therefore
looks up all that is older than 23 h, and a group whose entry is stamped more than an hour after its lookup stores nothing and
is looked up again. The void and its effect then share one stamp and one entry, and no batch ever waits for a verdict.
