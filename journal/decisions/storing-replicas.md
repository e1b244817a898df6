# A majority computes, and the other replicas only store

## The problem

In 0.3.0 every replica applied every entry. The profile showed that no check needs a third replica's work, except to break a tie. A prototype in which one follower
of three only appended saved 559, 372 and 397 ns of about 3,500 an attempt. It fixed the roles by node number, let the cold replica lead, and so took the gap after a kill from 402 to 735 ms.

## How many compute with five replicas

The plan was two. Then a random pair of dead nodes is both of a shard's computing replicas once in ten, and some shard's of five in half of all cases. That shard takes no click until a third has built its fingerprint table.
[`FingerprintUpkeep`](../experiments/FingerprintUpkeep.java) timed that build from cached locators, and the alternative of keeping the table current from each copied locator. It ran on the table of 0.3.0, on a machine
with a load of 90 to 150, so the figures are high. The estimate had been 10 s for 700 million ids.

| ids | built when it warms, s of CPU | kept current, ns an id | memory |
|---|---|---|---|
| 300 million | 8.5, 5.1 | 93 | 1.1 GB |
| 700 million | 25.3 | 132 | 2.6 GB |

| option for five | CPU beyond the first option | after the worst two deaths | rule for results |
|---|---|---|---|
| Two compute | | No clicks for 5 to 25 s | Two of five agree, so two pairs could differ |
| Two compute, and three keep fingerprints | 280 to 400 ns, and three more tables | No clicks until a segment or two is replayed | The same |
| The same, with one that keeps them | 90 to 130 ns, and a third kind of replica | The same, after a transfer to that one | The same |
| **Three compute** | One replica's work: 440 ns in the prototype | An ordinary failover | A majority, as before |

A majority was chosen. Fingerprints on all cost most of what a third computing replica does, and still leave a gap. A replica that keeps only fingerprints was measured in that harness, and not built into a node.

## Measurements

All are from `bench` on six server cores of a machine with a load of 50 to 150, so only large differences count. Every run that ended was exact.
[`two-of-five.patch`](../experiments/two-of-five.patch) sets how many compute, with `--jvm=-Dx.computing=N`.

| computing | ns an attempt at 600,000/s, without the compiler | with it, in a further run |
|---|---|---|
| 3 of 3 | 4,668, 5,917 | 5,340 |
| **2 of 3** | 3,947, 4,913 | 4,180 |
| **3 of 5** | 7,054; a second run fell behind, and was cut off | 7,520 |
| 2 of 5 | 7,498 | |

So one storing replica of three saves 15 to 17%. **Five replicas took 1.8 times the CPU of three, against a target of 1.5.** Five nodes saturated the six cores, and two of five came out no cheaper than three.
They also had five shards of each kind, and so 3.3 times the pairs of leader and follower: the threads for peers and disks took 2,960 ns against 1,480.
With three shards on both, at 300,000/s and in one run each, 2 of 3 took 8,960 ns, 3 of 5 took 13,650 and 2 of 5 took 10,960. That is **1.52 times with a majority, and 1.22 with two**; with the compiler, 1.41 and 1.25.
So the majority may cost more than the prototype's figure says. Threads that it doesn't touch were also 30% dearer in its run, so this comparison needs a quiet machine.

| longest gap when a node is killed at 250,000/s | ms |
|---|---|
| 2 of 3 | 324, 208 |
| 3 of 3 | 240, 209 |

One run at 900,000/s, with 22 million ids a shard at the kill, had a longest gap of 677 ms. It was overloaded when the node returned, and the gap was not traced. Its click replicas warmed in 0.5 to 1 s, and its ledger replicas in 0.1 to 0.3 s.
No run had 300 million ids. `StoringReplicaTest` shows that the failover takes under 0.45 s even if the storing replica wins the election and never gets warm.

The mirror copied 125 MB for 22.5 million attempts, or 5.5 bytes each, with a segment of each shard still open. Locators alone take 6 bytes a row, so a longer pause could save little in short-lived runs.

## Other choices

| choice | instead of | why |
|---|---|---|
| A small `Replica` that applies only listings | No instance at all | The archive needs copies on a majority before a listing, and a recount needs a manifest. Scrubbing, repair and readiness then work unchanged |
| It reads no row | The prototype's digests of each entry, with which it could check archive files | A computing follower can check them. The storing replica then needn't know the entries' formats |
| It copies only what a majority has made | Any stored checkpoint | Only a checkpoint's state is confirmed before it is stored. A wrong merged run would be copied, and would then outvote the right replica |
| It computes when it can't copy | A cure for each cause | Lost files, files that are never compared, and merges that differ all end the same way, at the cost of 0.3.0 |
| Every start computes | Remembering the duty | A start already checks its checkpoint and mends itself. The node that comes back is then ready for its leads |
| A request that holds for 10 s | A plan in the log or the heartbeats | The leader, a dispute, the sealer and a planned transfer all need a warm replica, and one message serves them. Nothing is stored, so there is nothing to migrate |
| Results wait for a warming replica | Showing them unconfirmed | With one node of three dead, 0.3.0 confirmed everything |
| A warming replica says that it serves | Saying that it catches up | When one node of three dies, both others warm a replica, and a load balancer would drop them both |

## What failed

At first a warming replica counted as serving for a whole minute. `BelievedLeaderTest` showed that one which applies nothing then kept clicks from readers that long. Giving up after 5 s passed only by luck, since that wait came after the first follower's 5 s.
Now a follower that stands still calls for relief after 1.5 s, and the warming one gives up after 4 s.

All leaders first waited the same 30 s before they evened out their followers, and five nodes were left with 4, 2, 3, 3 and 3 ledger shards. Shards now take turns.

An emptied node began to store while it still fetched archive files, and so forgot that they were overdue. `EmptiedNodeTest` then saw it healthy too soon. It now computes until it has them.

## The price

- A replica that has warmed started from another node's checkpoint, so it asks for [reviews of the rules](../../docs/internals/mending.md) after its next three checks.
- When a computing replica of three is lost, counts stand still until the third is warm.

## When copies fail

`StoringReplicaFaultTest` cut a storing replica's bulk lane while entries still reached it. The mirror took a question that got no answer for "nothing newer",
so the replica never warmed and its log was never trimmed. Counting those as failures was not enough: the replica stored again after 10 s, before it had written
the archive files that its checkpoint needed. So one that fails to store now computes for the longest wait at once.
