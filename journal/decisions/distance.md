# Distance is not slowness, and leads go where a majority is near

## The problem

Release 0.4.1 knew no distance. On nine machines in three regions, with round trips of 30, 70 and 90 ms, a whole healthy region was avoided for minutes: two of a node's four
neighbours were always far and called it late, and once a third was slow, two sufficed. On five machines placed 2+2+1, with 10, 60 and 70 ms, the lone node was avoided all the time, and so reported not ready.

That mistake hid a second one. An avoided node leads nothing, which is right for a far one. While the far region of the nine led its share, plain requests took 220, 247 and 176 ms
at the median in the three regions, and while it led nothing 102, 112 and 161. So curing the first alone would have doubled the latency.

## One measure

Heartbeats already go between all nodes. `RoundTrips` keeps the quickest of each link, since no queue or pause makes a round trip shorter.

| option | why not |
|---|---|
| A region and a preferred region in the roster | It is a setting that can be wrong, and stays wrong when a route changes |
| Each leader weighs its own round trips | It can't know how near a follower is to the others. And homes must come out alike on all nodes |
| The probes' times | They reach only four neighbours |
| **Each node tells a steady figure for each far link** | Chosen. All nodes have one table, and the choice is a pure function of it. In one site the table is empty, and the heartbeat has the same bytes |

## Slowness

A link's distance is taken off before times are compared. It is the least of that link's past, and of the links to the same zone, so a node that was slow from its first second is still found.
A restart doesn't clear a node, since the peer's figure counts if it is less. The probe's format is unchanged: its usual time now means "what my other links would take at your distance".

- **How long is the past?** For ever would avoid a lone far node for good once its route got longer. Ten to twenty minutes would take back a node with a broken card in one site,
  where each node is a zone of its own. So a link that once took 3 ms or less stays short, and longer ones forget.
- **One bad link** makes a whole zone's witnesses late. With one other witness down, they are most. So one other zone alone can't condemn a node while a witness elsewhere disagrees.
- **The price.** A long link carries few probes. A lone far node is found at 20% of loss in the simulation. By the count of probes, 2% would not show. It leads nothing anyway.

## Leads

A voter's cost is its round trip to a majority. Those within 8 ms or a third of the best are *near*. `Homes` and the old rule of moves work on them alone, and a far leader always moves. Each move lowers
the number of far leads, or else the unevenness, or else the number of leads away from home. So with a steady table, moves end.

The cost is the mean of two: with the voters that serve, and with all. By the first alone, the far region ties with the surviving near one when the other is lost. It would
take leads, which doubles the near senders' latency for no gain to its own, whose requests touch every shard. And it would give them back later.

### Wrong guesses

- **"A figure may fall at once, and only rises need a margin."** A minimum can only fall so often, but each millisecond may cross the border. In the simulation, with the far region 40 and 42 ms away from two that are
  30 apart, leads still moved after a minute. Now a figure settles for 64 heartbeats, and then changes either way only by over 3 ms and an eighth. No lead moves at 30, 38, 40, 42, 44 or 50 ms.
- **"The usual 15 s will do for a far leader."** Fitness counts from the term's start, so a far node that won one election slowed every request for 15 to 20 s. It now waits for 1 s.
- **"A node's own figures will do for choosing a source."** One that has just started has none, and copied from the far region. It now goes by its peers' word too.
- **Clicks stopped for 3.5 s** when two machines were lost. The new leader was there after 0.23 s, but the simulation's outbox of 1 KiB, against 4 GiB, was full until two ledger rounds had passed. Those tests now use the real size.

## Duties

A majority computes, and no region holds a majority of a shard's replicas, so those that compute are always in two regions. Nothing had to be built.

In the simulation, with one seed each and a region or two machines falling silent:

| layout, replicas | lost | all clicks confirmed, s | all watermarks moved, s |
|---|---|---|---|
| 2+2+1, 3 | a; b; c | 1.0; 0.8; 0.03 | 3.9; 2.2; 3.0 |
| 2+2+1, 5 | a; b; c | 0.8; 0.8; 0.02 | 2.1; 2.2; 1.4 |
| 2+2+1, 5 | Four pairs of machines | 0.7 to 0.9 | 1.6 to 3.1 |
| 3+3+3, 3 | a | 1.0 | 3.4 |

Replicas warm in 0.1 s there. Real ones replay a segment or two, which the counts wait for.

## The top rate

Five click shards don't divide among four near nodes, so one leads two. A lead now counts as three in the choice of followers, so that node computes nothing else, and the far one follows nearly all.
These shares are estimates from the CPU of each stage: 1.4 µs an attempt for a leader, 0.5 for a follower that computes, 0.15 for one that stores, and the ledger beside them. None was measured.

| click shards on 2+2+1, with five replicas | the busiest node allows, of one site's rate |
|---|---|
| 5, and followers chosen by count | About 75% |
| 5, the default | About 80% |
| 4 or 8 | Over 95% |

`init` knows no distances. Had it left out the smallest zone, four shards would lie 2, 1, 1 wherever that zone is a near one, which is worse than five. Letting the far node lead under
overload would make leads follow the load, and never rest.

## Files

Catch-up, repair, inherited files and the checkpoints of storing replicas come from the nearest copy. A fresh archive file still goes from its writer to each replica, so it crosses to a region of two replicas twice.

## A long outage

Nothing stood in the way of a region that was cut off, paused or without power for 14.5 hours. `LongOutageTest` has that on the simulation's real clock, and `faults.RegionsTest` with real nodes on the manual one.
Neither has a real day's files to copy.
