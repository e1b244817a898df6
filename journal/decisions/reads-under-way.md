# Reads that took seconds beside a slow node

**Problem.** On [five machines](../measurements/separate-machines.md), 5,000 reads a second had a p99 of 0.6 to 2.5 s beside a slow or dead node, and 4.3 s at a million attempts a second. Writes took a tenth of that or less.

## The cause

The reads did not wait for the slow node. They queued for a sound one. The viral ad's leader gets about 2,600 of them a second, or 3,200 once it has taken a second lead. Three limits capped how many could be under way there.

| limit | full when | now |
|---|---|---|
| The client gives each node an equal share of its connections: 103 of the generator's 512 | A read takes 32 to 40 ms on average | The rest go through other nodes. A late read is also sent a second time, as a late batch is |
| Each read reserved room for 1,000 rows, so a token could have 99 on a node | It spends about as long in the node | It reserves for the windows of its range, which allows 750 |
| A token has four turns a shard, and each passed to the next read through the replica's loop. On busy cores that took 1 to 4 ms | From 1,000 to 4,000 unshared reads a second | A turn passes on among the query threads |

Reading from followers was not built. Each read would still need the leader's barrier, and a view that the leader has had verified. More connections would only move the limit.

## On one machine

`bench --round-trip` was added for this. With a long round trip, few reads fill the same limits:

```sh
unshare -rn ./clickledger bench --nodes 5 --set replicas=5 --set memory.heap=1g --routing --round-trip 60 \
  --rate 2000 --reads 1500 --warm-up 20s --duration 10s --check 20
```

These are the reads' p50 / p99 in ms, in three rounds on a crowded machine. All twelve runs were exact.

| | load average about 190 | 90 | 60 |
|---|---|---|---|
| The old client and the old room | 17,941 / 31,343 | 16,400 / 20,398 | 16,572 / 20,873 |
| The smaller room alone | 21,987 / 29,164 | 17,007 / 19,972 | 5,771 / 8,385 |
| The new client alone | 28,967 / 31,916 | 203 / 568 | 168 / 248 |
| Both | 28,836 / 33,423 | 272 / 7,307 | 173 / 269 |

So the client's change is the cure, and the smaller room adds nothing to it here. With no CPU to spare nothing helps, and the new client's median was worse, probably by its extra hop.
All rows pass turns on in the new way. That change was not timed alone, nor was the second copy.

Our first two runs were void. The relay's threads shared a buffer, which lost packets on every link.

## On five machines

With all changes, the routing client, 250,000 attempts and 5,000 reads a second. The two columns are from different hosts. Reads' p99, in ms:

| condition | before, one run | now, three runs |
|---|---|---|
| No fault | 126 | 29, 45, 27 |
| 50 ms of delay | 618 | 25, 26, 30 |
| 2% loss | 2,521 | 33, 84, 46 |
| A slow disk | 1,424 | 29, 32, 63 |
| Stop-and-go | 283 | 27, 58, 43 |
| 64 busy loops | 101 | 30, 129, 38 |
| One loses power | 659 | 60, 33, 47 |
| Two do | 1,109 | 83, **962**, 41 |
| A million attempts a second | 4,338 | 43, **6,930**, 80 |

The 962 ms were not traced. A new ledger leader may have [waited for a replica to warm](../../docs/internals/duties.md#while-a-replica-warms).
In the run of 6,930 ms, hosts took 2.5 and 1.9 cores from two machines. Both were avoided, and the other three could not carry the load.
