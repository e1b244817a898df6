# Scale, so far

Everything here ran on **one** 32-core machine that was busy with other work (load average 25 to 90), once each. So the totals and
the fact that each step works count; the times are rough. No scaling run has been made on separate machines.

| run | result |
|---|---|
| A one-tenth day: `bench --scenario day --scale 0.1 --request-size 1000 --check 2000`, three nodes | 216 million attempts in 190 s, sealed 25.6 s after the cut at 1.2 µs an attempt. Exact, in 78,852 invoices and a sample of advertisers. 44 GiB on three replicas. |
| Then one node killed and started, with 210 million ids | Ready after 6.5 s. No ids were replayed meanwhile. |
| Then its data folder (15 GB) emptied | Ready after 64 s, which is what `copy.rate` allows. |
| From 3 nodes to 9 and back, at 100,000/s | 60 s to grow and 28 s to shrink. Exact, no request resent, longest gap 1.0 s. p99 was 733 ms, against a target of 100 ms at 250,000/s. |
| 30 nodes and 30 shards, five replicas, a day at scale 0.001, with the quick compiler only | It forms, serves and seals (2.4 s), exactly. It used 0.6 core a node for 17,000 attempts/s in all. |

Not run: 100 nodes, a full-size day, zones with delay, and throughput on 5 to 30 machines.

## What we expect to break first

These are guesses from the design and from the 30-node run, not measurements.

1. **Fan-out.** A request of 100 clicks goes to nearly every click shard, and waits for the slowest. With 30 shards each gets three
   clicks of it, and each entry costs about 3 ms of CPU however little it holds. The 30-node run spent nearly all its CPU so. The
   rate per node must stay high, or the linger must grow with the cluster.
2. **Batches between shards.** Every click shard sends every ledger shard a batch at each tick, empty or not: 1,800 messages a second
   with 30 shards, and half a million with 512. They would have to be joined per pair of nodes.
3. **Heartbeats** go from every node to every other. Their interval grows by 20 ms a node, so at 1,000 nodes it is 20 s, and a
   clock reading lasts 15 s. Leaders would then stop stamping. From about 700 nodes, clocks must be read only among a shard's replicas.
4. There are only 512 partitions, so at most 512 click leaders.

New nodes start with a cold compiler. We suspect, and did not confirm, that leading a shard in that state causes the long tail
while growing.
