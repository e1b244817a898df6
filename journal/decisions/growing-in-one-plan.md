# A cluster grows in one plan

## The problem

With the [hand-over](hand-over.md) alone, going from three nodes to thirty took 27 `nodes add`, each with a plan of its own. Those moved the old click replicas to new nodes, and `nodes shards` then
copied the same files back for their children. A child was founded and warmed only in its turn, so 27 copies of a shard's archive ran one after another. A node could get children of all three old shards, and so the whole cluster's past.
The backup held each old file ten times.

## The choices

Only the chosen ones were built.

| question | chosen | rejected, and why |
|---|---|---|
| How is a range divided? | The parent gives each child its final share, a tenth at a time | Halving. Most children then have a parent that doesn't exist yet, and can't copy early. An id also pauses up to four times |
| Where are the later plans kept? | Nowhere. They are a forecast from the map and the wanted number, and one plan at a time is logged | A list of plans. Each would need calling off in its parent's log. No rule of the model changed this way |
| Where does a child go? | Zones, then room, then even click replicas, then with its siblings, whose files it links | Evenness alone, by which a new node copies up to three old shards and not one |
| What if a warmed child gets another parent? | A mark on disk names the parent, and the files go when it changes. A fence pins it | Fixing the parent at founding, which leaves uneven ranges after a change of mind. No mark: two parents give one name to different locators, and after a restart a file is trusted by its size |
| Who leads? | Each node works out the same even matching of shards to voters | Single moves that narrow a gap. A node with two leads may share no shard with the one that has none |
| A plan is called off | The child deletes its files and fingerprints. Its empty group stays | Deleting the group. Nodes that were down would keep the old one, which could elect a leader beside a new group of that name, and both could open |
| Inherited files in a backup | One copy for each shard, for now | One copy in its storer's folder. It was built and taken back: the simulation's audit of backups demands each file in its shard's folder, and failed 9 of 13 runs. It needs that audit to learn the layout, and a test of shards that copy one file at once |
| Memory | Each second, a node divides it among the click replicas that it runs. A table over its new budget spills at its next checkpoint | Restarts |
| Ledger shards | A setting of their own. `init` creates twelve, which spread evenly over 3, 4, 6 and 12 nodes | One a node, since none can be added. |

**Fingerprints outside a shard's range are not dropped.** A locator holds a keyed hash and no key, so filtering means reading a day's ids from the archive. Both shards also mend all ids of their histories. They expire after a day, and the budget holds meanwhile.

## What it gave

One run each, with three replicas, twelve ledger shards and one `nodes add --shards`. Both were exact, and ended with one click lead on each node.

| | 3 to 12 processes on ten shared cores, 50,000/s | 3 to 30 machines, 250,000/s |
|---|---|---|
| Until all is in place | 37 s | 135 s |
| From a fence to the opening | 179 to 511 ms | 105 to 827 ms |
| Confirmation's p99 meanwhile | 417 to 695 ms in each 5 s of hand-overs, and 1.9 s while nine JVMs started on those cores | 280 ms |

**The aim of 100 ms is missed.** Nearly every request of 100 clicks has an id in the range that pauses. The first openings were the slowest, probably because a cold JVM becomes the leader.

## Shortening the pause

Between fence and opening, a segment is written, copied, checked and listed, a checkpoint is compared and stored, and the child copies the rest and logs it. With almost no rows that took 93 to 158 ms on a busy machine.
Twenty-seven pauses of 190 ms are 5% of a growth, so they set its p99. Reading the code showed these further waits, which are gone:

| was | is |
|---|---|
| Every child copied from the parent's node with the lowest id | The files are spread over its replicas |
| All children warmed at once, again every 5 s | Each parent's next two do |
| The copy after the fence queued in the node's `copy.rate` | It has that rate to itself |
| The child refused writes, whose retries came up to 200 ms apart | It holds them until it opens |
| The driver looked for the seed every 20 ms or more | It begins at 8 ms |

**The aim is still missed.** With all five, three growths to thirty machines had a p99 of 224, 240 and 219 ms. The slowest confirmation fell from 1.1 s, in one run before, to 0.67 s.
We expected the usual pause to shrink too, but its median stayed at 150 to 200 ms. None was timed alone. A p99 of 100 ms needs a child that opens from the parent's log, or a gateway that answers the other clicks of a batch first. Resting between hand-overs would lower the p99 and delay as many clicks, so it was not built. [A trace](a-shorter-pause.md) later showed where the time went.

## How many ledger shards

Three nodes on ten cores, alternately, for 10 s after a warm-up of 15 or 22 s. So the JVMs were not fully warm. All runs were exact.

| | 3 ledger shards | 12 |
|---|---|---|
| Cores at 25,000/s | 1.81, 1.84, 1.69 | 1.89, 1.97, 1.64 |
| Its p99, ms | 7.4, 7.1, 8.1 | 8.6, 8.8, 7.2 |
| Million/s taken of 5 offered | 2.44, 2.63, 2.79 | 2.51, 2.68, 2.64 |
| The watermark's lag at the end of that, s | 8.6, 5.9, 8.4 | 3.9, 3.9, 4.1 |

So `init` creates twelve. Clusters on one machine, those of `bench` too, keep one a node.

In one run, a single ledger shard held 1 million attempts/s with a freshness p99 of 9.2 s, and got 0.31 rows an attempt. In `LedgerBenchmark` a row takes 239 ns, or 341 ns with no skew. That is 0.1 µs an attempt, where a thin profile had
suggested 0.25. So three shards would fill their threads near 30 million/s. They were not driven that far.

## What it uncovered

A recorded run from 3 to 12 nodes, with a kill, a lost disk, a partition, a pause and a day's cut, broke one check: on the manual clock, two rows behind a fence were stamped 1 ms ahead of the cluster's time. [That is mended](../bugs/membership/hand-over-edges.md).
