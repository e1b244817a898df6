# Five machines in three regions

## The questions

One machine can delay packets between namespaces, but its nodes share cores, a disk and a kernel. So these need separate machines:

1. With five 4-core machines placed 2+2+1, round trips of 10, 60 and 70 ms, and 250,000 attempts a second, what do senders in each region wait?
2. Does a cut or lossy link, or a lost region, stop clicks or counts, with TLS and Linux's default TCP?
3. Is any healthy node avoided, and how much of one site's top rate is left?

## Method

Five 4-core virtual machines had the default five replicas, TLS, Cubic and packets of 1,500 bytes. Each region had a 4-core generator with a third of the load and 300 reads a second ([the scripts](../experiments/regions/README.md)).
The network is a tunnel on the machines' own cores, and the hosts took 0.1 to 0.4 of a core from the mean server. So tails are noisy. The builds were 464a75f2 and 732b362d, primed.
They alternated on one set of machines, new first, each time on a new cluster. The first of 0.4.1's four runs was on other machines, 80 minutes earlier. Timed parts are 30 s. Every total that was checked was exact.

## At 250,000 a second

p99 in ms. The targets are 50, 50 and 130.

| sender | build | a | b | c |
|---|---|---|---|---|
| Java client | 0.4.1 | 71, 90, 58, 203 | 87, 64, 87, 63 | 153, 121, 181, 122 |
| | now | 50, 51, 53 | 59, 54, 58 | 110, 168, 133 |
| Plain HTTP, local nodes | 0.4.1 | 284, 100, 73, 1002 | 128, 83, 78, 94 | 271, 142, 177, 151 |
| | now | 100, 152, 73 | 80, 149, 76 | 146, 276, 241 |

| medians, with the Java client | 0.4.1 | now |
|---|---|---|
| A click in a, b; in c, ms | 36 to 49; 96 to 108 | 28 to 31; 89 to 98 |
| A read in a, b; in c, ms | 25 to 38; 88 to 99 | 15 to 18; 75 to 84 |
| Cores a server, with its tunnel | 1.6 | 2.1 |
| Bytes an attempt across regions: peers; the client | 225; 120 | 230; 24 |
| Avoided | The far node, always | None |

**The targets are missed:** narrowly by the client, and widely by plain HTTP, whose p99 shows no gain. A plain request waits for the slowest of five shards, so it meets every stall of any machine.
On one quiet machine with the data in memory, [both met them](../decisions/entries-in-flight.md). The cause of the difference was not traced.

## Faults, one run each

| fault | build | longest gap in clicks, s | counts stood still, s | meanwhile |
|---|---|---|---|---|
| a-b is cut for 20 s; plain HTTP | 0.4.1 | 21 | 24 | |
| | now | 2.3 | **8.5** | Up to 27% of the probe's clicks were refused in 5 s. p50 about 320 ms |
| a-b loses 1% for 25 s; plain HTTP | now | Under 2.3 | Under 8.5; the watermark was up to 7 s old | Routes moved after 3 to 5 s. Up to 75% were refused in 5 s, and then 10 to 25% |
| Region a's nodes are killed; b and c send it all, by the client | now | 0.5 | 3.7 | p50 97 in b, 158 in c. p99 of each later 5 s: 164 to 476, and 178 to 262, against a target of 200 |

So a lost region is still kinder than a bad link. The detour through c turns 10 ms into 130, and all of a-b's traffic then passes one node. Gateways refused as overloaded for as long as it lasted, though the servers had two cores idle.
By the code, `ItemLimit` takes the longer answers for a queue, and leads and the number of entries in flight follow a longer round trip only after 30 to 60 s. [Both were traced later](../decisions/a-detour-is-no-overload.md).

## Offered 1.2 million a second

0.4.1 confirmed 825,000, 982,000 and 1,080,000, and the new build 949,000 and 799,000, with 2.4 to 2.7 cores busy and up to 200,000 packets a second in the tunnels.
In one such run of the new build, five routes went round healthy links, for up to half a minute. **So a loss against 0.4.1 is not ruled out.**
With no delays the same machines took at least 1.24 and 1.19 million a second (0.4.1: 1.18 twice), so the target of 90% is missed.

## Half an hour, across a cut

At cb5c8d94, on slower machines, the Java client sent 125,000 a second for 30 minutes. Their disks can't hold twice that. No click of the generators was refused, and the totals were exact.

| figure | a | b | c |
|---|---|---|---|
| p50 / p99 over the whole time, ms | 28 / 57 | 30 / 59 | 88 / 121 |
| p99 of the 5 s with the cut | 100 | 101 | 154 |

- **One node was avoided twice,** for 36 s in all, when it answered in up to 123 and 99 ms and its peers in 20. The target is none. We can't say whether its host stalled it.
- No route left a healthy link.
- The day of 136 million attempts was sealed with no adjustment. **Some seconds after the cut, counts stood still for 8.4 s,** and 16 of the probes' 108,000 reads failed at some time of the run. [The first](../decisions/around-a-cut.md) has since had a likely cause removed.

[A detour is no overload](../decisions/a-detour-is-no-overload.md#on-five-machines-again) has these machines' faults and top rates.

## Nine machines

The study's nine machines were repeated once, at 9874f4dc: 3+3+3, round trips of 30, 70 and 90 ms, three replicas and Cubic. The totals were exact. 0.4.1's figures are the study's, of other machines.

| p50 / p99, ms | build | a | b | c |
|---|---|---|---|---|
| Java client | 0.4.1 | 97 / 244 | 100 / 308 | 148 / 237 |
| | now | 76 / 167 | 76 / 183 | 138 / 232 |
| Plain HTTP, local nodes | 0.4.1 | 225 / 312 | 249 / 322 | 175 / 291 |
| | now | 80 / 108 | 80 / 114 | 140 / 173 |

In the client's run a host took 0.58 of a core, and one node was avoided for 14 s. A link was then cut for 25 s, and later lost 1% for 60 s. Clicks stood for at most 2.2 s and counts for 4.0, and under 0.5% were refused.
0.4.1's counts had stood for 41 s in a cut, and for 27 to 32 under loss.

## The release's code

The questions that were left:

1. What of the missed p99 is the machines' own? Bare round trips and syncs are now timed beside the load.
2. Do four click shards beat five in alternating runs, and not only in one?
3. Does the longer wait before a trial keep routes off a lossy link?

The build was 9f200278, on five new machines. Clusters of five and of four click shards alternated. Each was new, and took the client's run and then the plain one. All totals were exact, and no click was refused.

| p99, ms | shards | a | b | c | the most cores that a host took |
|---|---|---|---|---|---|
| Java client | 5, the default | 62, 67, 58 | 58, 67, 56 | **123, 125, 118** | 0.4, 0.2, 0.3 |
| | 4 | 64, 107, 84 | 59, 97, 75 | 125, 174, 144 | 0.4, 0.5, 0.7 |
| Plain HTTP, local nodes | 5 | 86, 78, 174 | 122, 81, 152 | 230, 214, 228 | 0.7, 0.1, 0.9 |
| | 4 | 77, 81, 207 | 74, 91, 191 | 153, 145, 264 | 0.3, 0.1, 1.7 |

The client's medians were 28 to 31 ms near and 87 to 90 far, and plain HTTP's 39 to 55 and 98 to 115. Reads took 16 to 25 and 67 to 72. A server used 2.1 to 2.3 cores, of which its node took 1.2 and the tunnel the rest.

**The client meets the far region's target, and misses the near ones' by 6 to 17 ms. Plain HTTP misses all three.** What stands in the way is the tail of these machines' own round trips, timed by UDP beside the load:

| bare, in the twelve runs | set to | median | p99 |
|---|---|---|---|
| A round trip inside a region | 2 ms | 2 to 10 | 10 to 43 |
| A round trip from a to b | 10 | 11 to 18 | **22 to 49** |
| A sync of 4 KB | | 0 to 3 | 2 to 20 |

A near click needs up to two round trips from a to b. One slow and one usual already make 34 to 46 ms in the default's three client runs, before any batching or work. A plain request waits for every shard, so it draws four or five times from that tail.
The machines don't explain all of it: the median is 7 ms or so above two usual round trips, which is batching and work. And with no host taking cores, plain HTTP still had 78 ms.

**Four shards are no better at the peak.** The earlier single run that said so was noise, and the guide no longer advises it. Only plain HTTP in the far region may gain.
One node was avoided, for 14 s, in the run in which its host took 1.7 of its cores.

### Faults

One run each, with four shards, at 250,000 a second, and exact. The targets are 3 s for clicks and 5 s for counts.

| fault | longest gap in clicks | counts stood still | meanwhile |
|---|---|---|---|
| a-b is cut for 30 s; plain HTTP | 2.1 s | 4.9 s | None refused. Medians of 220 to 360 ms near. Back to the usual within 15 s of the mend |
| a-b loses 1% for 60 s; plain HTTP | 1.0 s | 3.7 s | Up to 17% of the probe's clicks were refused in 5 s, and none after 30 s. A sender's backlog took that long to drain, with a p99 of up to 6.9 s. No route relapsed visibly, and 19 leads moved |
| Region a is cut off for 75 s; b and c send it all, by the client | 1.2 s | 3.7 s | p99 of each later 5 s: 136 to 199 in b, and **209 to 265 in c**, against a target of 200 |

With a lost, the leaders are in b. A click from c then takes two round trips of 70 ms, and its median is 157. So 200 leaves room for one slow round trip and little else.

### The top rate

Offered 1.35 million a second, with four shards, alternately: 0.80 and 0.81 million over three regions, and 1.04 and 0.71 with no delays. **That is 77 and 115%, so two pairs decide nothing** about the target of 90%.
Servers had 2.8 to 3.1 of four cores busy, of which the tunnel took about 1.2. Across regions the far client again got little: 96,000 and 59,000 a second, against 350,000 and 250,000.
