# Five and thirty separate machines

These are the first runs. [Later ones](release-0.4.0-machines.md) replace their figures.

## The questions

On one machine a packet costs little, a round trip takes 0.1 ms, and all nodes are equally fast. So these need separate ones:

1. On five: what is the p99 with a real round trip, and is a machine that is slow or without power still felt?
2. On thirty: what do fan-out and the slowest machine leave of the rate, with the routing client and with plain HTTP?
3. Do clicks feel the growth from three to thirty, and how long does a full-size day take to seal there?

## How it was measured

With [this rig](../experiments/machines), on primed 4-core virtual machines with TLS. **Each row is one run of 15 to 50 s, on noisy hosts.** The median machine lost 0.1 to 0.5 core
to its host, and the worst up to 2.6. Processors differ by up to a factor of two. The network is a tunnel, which takes 0.6 to 1.2 cores with the kernel.
So trust packets and CPU before tails. Times are the median generator's, in ms. Totals were exact in 500 advertisers, except where they are called unchecked.

## Five machines

At 9c0a3cd7e, with five replicas, 250,000/s, 5,000 reads/s and the routing client. The bare times are of all servers, the faulty one too.

| condition | p50 / p99 | reads' p99 | bare round trip, p50 / p99 | bare sync |
|---|---|---|---|---|
| No fault, but the hosts had a node set aside | 19 / 98 | 126 | 3.5 / 25 | 0.9 / 21 |
| Plain HTTP | 27 / 176 | 69 | 2.8 / 15 | 0.9 / 8 |
| 1 million/s | 33 / 104 | 4,338 | 3.8 / 18 | 1.0 / 11 |
| One has 50 ms more delay | 23 / 52 | 618 | 4.8 / 65 | 0.9 / 18 |
| One loses 2% | 21 / 53 | 2,521 | 3.2 / 32 | 0.9 / 21 |
| One disk does 100 operations a second | 22 / 51 | 1,424 | 2.9 / 11 | 1.0 / 349 |
| One stops for 200 ms in every 300 | 23 / 198 | 283 | 3.6 / 29 | 1.0 / 23 |
| One has 64 busy loops | 21 / 107 | 101 | 4.0 / 33 | 1.0 / 13 |
| A restart every 10 s, with no wait for health | 28 / 293 | 508 | 3.6 / 16 | 1.1 / 10 |
| The 30 s in which one loses power | 16 / 47 | 659 | 2.0 / lost | 0.6 / 5 |
| Two do | 26 / 150 | 1,109 | 3.1 / lost | 0.6 / 11 |

The target of 20 ms is missed, and is below the bare round trip's own p99. Delay, loss, a slow disk and pauses were set aside in about 3 to 8 s. The starved node never was,
and the pausing one went on computing. The reads' tail was not traced. A machine without power reset its connections, so it was not silent.

## Thirty machines

Three replicas, and eight 8-core generators with three senders each. The servers ran 82adff24b. Cluster A was created with thirty nodes. Cluster B, on other machines,
was grown from three and has twelve ledger shards. Packets and cores are the median server's.

| cluster, client | offered, million/s | p50 / p99 | packets out/s | cores: node; machine | requests sent again |
|---|---|---|---|---|---|
| A, routing as it was; unchecked | 4 | 41 / 488 | 8,751 | 1.33; 2.56 | 24,789 |
| | 8 | 55 / 1,000 | 11,006 | 1.54; 2.78 | 57,796 |
| | 12.5 | took about 9.3 | 9,617 | 1.63; 2.83 | 49,560 |
| B, routing as it was | 8 | 56 / 6,238 | 11,252 | 1.47; 2.46 | 50,272 |
| B, routing as it is | 4; it began about 2 s late | 31 / **92**; one generator 452 | 3,665 | 0.96; 1.59 | 878 |
| | 6, in a noisier period | 40 / 189 | 3,953 | 1.05; 1.70 | 1,013 |
| | 8 | 38 / **167** | 4,557 | 1.23; 1.98 | 1,482 |
| | 12.5 | took 10.9 | 6,143 | 1.54; 2.39 | 7,718 |
| A, plain; unchecked | 4 | 70 / 166 | 9,986 | 1.25; 2.41 | 0 |
| B, plain, in the noisier period | 2 | 134 / 639 | 8,047 | 0.92; 1.74 | 0 |
| | 6 | 229 / 2,351, with refusals | 11,404 | 1.33; 2.32 | 12,019 |

On A the rig ended the checking generator too soon. There and in the noisier period, the figures are of seven generators. **Both targets are missed:** 12.5 million/s routed and 6 million plain, within 100 ms.

### The bottlenecks

1. **Small requests.** In 5 ms a sender of 170,000/s has 28 clicks for each of thirty nodes, so it used gateways. At twice that, each node got 4,600 requests a second
   of 57 clicks. A busy sender now lingers 2/3 ms for each node and sends everything straight, which makes 1,360. A longer default for all would slow small senders for no gain.
2. **Hedges went to the slowest shard.** One batch in twenty of the whole cluster's is more than all of one node's. The budget and the usual time are now each node's own.
3. **Detours through all gateways** cost an avoided leader 2,000 messages a second. They now go through six. This is reasoning.

   The three were measured only together. The packets are mostly the first one's gain, and the requests sent again the second's.
4. **The slowest machine, which remains.** At 12.5 million/s the median machine had 1.6 cores free. Those that lost a core to their hosts, or took a second lead from a node that was set aside, fell behind,
   and their backlog filled the senders' buffers. With one shard a node, a lead that moves doubles its receiver's load. Two or three shards a node were not tried.
   A plain request waits for the slowest of nearly all shards, so its tail is that machine's at any rate.

A node's profile at 12.5 million/s is flat. Of about 4 µs for each attempt that it leads, background work takes 1.0, peers' sockets and Raft 1.0, replicas 0.8, HTTP 0.7, and logs and copies 0.4.
We expected the ledger's fan-out or the control shard to show. Neither did: twelve ledger shards kept the freshness p99 at 10 to 11 s.

### Growing

One `nodes add` of 27 machines with `--shards 30` took about 135 s at 250,000/s, from eight senders too small to route. The p99 was **280 ms** against a target of 100, and the slowest confirmation 1.3 s.
The worst seconds had 125 to 357 ms while three nodes served all the copies, and 200 to 1,200 ms during the hand-overs. A batch through a gateway waits for the one range that pauses.

### Sealing

A day of 999 million attempts, half the full size, was sealed **424 s** after the cut on the idle cluster B. It had no grace, so the recount had no head start. A full-size day was not run.

All shards but two were done after 246 s. Those two shared one node. A shard's recount starts on the replica whose place is the shard's number, modulo three. Growth puts shards 9, 18 and 27 on the same three
nodes, so they choose the same one, and wait for each other. The last took 145 s alone, for 33 million rows. That is 4 µs a row, and was not traced. Neither is mended.

## What breaks first

This is reasoning from those runs.

**At 100 nodes,** several machines are always slow, and each that is set aside doubles another's load. So the rate is that of about half a machine for each node, until leads are finer.
The linger stops growing at 20 ms, so a sender needs 160,000 clicks/s to route. All others use gateways, whose beat is 50 ms. Growth takes about 3.5 s a shard, one at a time.

**At 1,000,** hardly any sender can route, and a gateway sends 10,000 messages a second to 512 shards. About 11,000 packets a second already cost these machines a core outside the node.
That needs two tiers of gateways. [The earlier list](scale.md#what-would-break-first-at-1000-nodes) has the rest.
