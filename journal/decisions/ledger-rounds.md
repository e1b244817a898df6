# Delivering batches in rounds, and doing the ledger's work once

## The problems

1. Every click shard sent every ledger shard a batch at each tick, empty or not. That is 20,000 messages a second with 100 shards, and each ledger
   shard logged two to five entries a second, at 1 to 3 ms of CPU each, even when idle.
2. The ledger took about 0.6 µs an attempt over three replicas, against a share of 0.35 in a budget of 3. A publish of 24 MiB also allocated over 100 MB.

## Fewer messages

| option | messages a second, 100 shards | trouble | built |
|---|---|---|---|
| Every tick | 20,000 | | before |
| Leave out empty batches, and carry their stamps on heartbeats | the same from about 50,000 attempts/s, when few are empty | A second path that must keep watermarks true | no |
| Route through √N relays | about 4,000 | Another hop that holds unconfirmed batches | no |
| The ledger pulls before it publishes | 1,100 to 6,700 | A manual clock needs polling, and the acknowledgement comes an interval late | no |
| **Sources push when the ledger's last answer told them to** | 1,100 to 6,700 | A source that misses its round | yes |

The counts are arithmetic: pairs over the interval. Nothing was gained by delivering a batch seconds before the publish that shows it, so the answer to a
delivery now says how long it is until the next publish. The log's format, the numbering and the rule "only the next batch" are unchanged. The pause is a hint, and no
promise depends on it. Sources end up in step, so a round is one log entry.

A source that comes more than 200 ms after the others would have held the watermark back for two intervals. The leader sees that in the stamps, and publishes again
when it arrives. Holding batches also makes click checkpoints larger, so up to 4 MiB now go into the checkpoint's own file and not into a file for each ledger shard.

We also changed how a storm is judged. It used to be by the last publish, so after a storm of 30 s the lag went on rising for 20 s more, to 40 s. It is now by the
deltas of the last round.

## Less work

`LedgerBenchmark DIR write`: one replica, thread CPU time, 29 million delta rows, two levels of merges. Both columns ran at once, at a load average of 57.

| ns a delta row | 0.1.0 | summing first, lazier roll-ups |
|---|---|---|
| Zipf ads (0.27 entries a row) | 263 | 213 |
| flat ads (0.69) | 380 | 347 |
| flat ads with 63-bit ids | 543 | 467 |
| half to one advertiser (0.40) | 301 | 259 |

We had expected half. Summing in a hash table costs about 50 ns a row, nearly what sorting it did, and the rest is per entry: 250 ns to sort, hash and pack, and 130
for each level of merges. What the table does buy is that a publish allocates little, and that the work is spread over the interval. Comparing keys without branches in
the merge changed nothing (179, 312, 414 and 234 against 189, 312, 410 and 235), and was dropped. Merging eight runs at a time would save a third of the merges, about 1% of
the cluster's CPU, and double the runs that a read visits; it was not built.

With the profile flat, the only large factor left was that every replica did all of it.

| option | trouble | built |
|---|---|---|
| Log the packed run in place of the deltas | Sources must keep 9 to 45 s of batches, so every click checkpoint writes them; a new log format, with the old one still to be replayed | no |
| **Log the deltas, and let followers borrow the results** | Replicas no longer check each other's arithmetic | yes |

Borrowing needs no new format and no new rule: a result follows from the log, and every failure falls back to the old path. The simulation borrows at tiny sizes, and
still requires all replicas to agree.

| three nodes on 10 cores, 1.5 million attempts/s, one run each | before | borrowing |
|---|---|---|
| Summing and publishing, share of a node's CPU | 4.2% | 1.4% |
| All background threads, cores | 1.34 | 1.19 |
| All CPU, µs an attempt | 3.92 | 3.82 |

The last row is within the noise of such runs, and the profile's 16 s held no merge. Merges took 5 to 6% in two profiles that did catch one, and are borrowed too. The gain
grows with five replicas and with flat traffic.

The price is real. A leader with faulty memory could once be told from its followers at the seal; now its large publishes are theirs too, and the recount corrects the bill
with an entry. Checking a borrowed run against the deltas would have kept about 40% of the cost, by the profile, so we did not.
