# Scale: where each bottleneck was

The figures of release 0.2.0 are [on their own page](release-0.2.0-machines.md), with the machines. This page has the way there,
and the worse runs. Every run that finished had exact totals. Each ran once, on shared hosts, and often beside another of our runs.

**The machines are a large part of every figure.** Their network is a tunnel, which took about one of the four cores at full speed. Five
saturated machines confirmed 2.04 million attempts/s at 61b4d06, and 1.40 million at fedf3ea while our 100 small machines were busy too; the
generator's own CPU rose by a third in the same hour. So differences under about 30% between runs say little about the code.

## What broke

### 1. A storm of TLS handshakes

In the first run, on one core, throughput fell to nothing and stayed there. The generator had 3,071 connections open. One slow moment made
the client open a connection for each waiting request; the handshakes took the node's processor, timed out, and began again. Local clusters have
no TLS, so no earlier run could show it. The client now opens two connections at a time in each pool, and the same core took 40,000/s.

The nodes had the same fault. A heartbeat that took 2 s dropped the connection, even in mid-handshake. When 100 nodes started together on 25 machines,
they dropped 37,176 handshakes. A handshake is now left to finish, and the next start of 100, on machines of their own, dropped none.

### 2. Every shard wrote its files in the same moment

At 250,000/s on five machines, p99 was 40 to 60 ms, and 200 to 300 ms every 20 s. Ids spread evenly, so all shards filled their segments
together. We guessed that `fsync` waited behind the big writes. A probe on each machine said no: `fsync` stayed within 10 ms, while a UDP round
trip went from 5 ms to 35. The processors were full, and the tunnel waited for them.

| five machines, 250,000/s, 5,000 reads/s, five replicas | p99, ms | at a roll, ms |
|---|---|---|
| At 783d1a7 | 137 | 155 to 306 |
| Background threads at nice 15 | stopped early | 145 to 305 |
| Segments of 200,000 rows | stopped early | 70 to 137 all the time |
| Followers pace their copies (`FetchPace`) | 118 | 137 to 333 |
| That, and nice 15 | 102 | 96 to 165 |
| **Paced copies, and segments of five sizes** | **77** | none stands out; 55 to 129 |
| That, and segments of 250,000 rows | 66 | none stands out |
| Paced, five sizes, and three replicas | 45 | none stands out |

Smaller segments gained less than the runs differ, and make four times the files, so the default stays. What remains is spread evenly: the
machines are 55% busy, two fifths of it outside our process, and a click crosses the tunnel six times. The target of 50 ms is missed with five replicas.

### 3. Cold processes

A new process compiles for a minute, and its first segment costs half a second. It shows whenever a lead or a client moves to a new node.

| growing from 3 to 9 and back at 250,000/s | p99, ms | slowest, ms |
|---|---|---|
| 0ef0275; the load ended before the shrinking did | 124 | 441 |
| fedf3ea, primed, beside the 100 machines | 142 | 429 |
| a16818c, primed | 67 | 347 |
| 9b882b1, primed | 55 | 439 |

It is also the worst part of replacing two of five machines: for 20 s after the replacements were ready, p99 was up to 0.9 s in one run (62a9e7c) and 1.3 s in
another (9b882b1), as much as at the failover itself. Keeping leads and clients off a new node for longer might help. We did not try it.

Without `prime`, ten machines that were ramped to 5.5 million/s fell behind at 1.5 million, with up to a core of each compiling.

### 4. Too many shards for the rate

A log entry costs the same however few clicks it holds, and a request of 100 clicks goes to 63 of 100 shards. At 25,000/s, 100 one-core nodes
used 0.32 core each with 100 shards, and 0.16 with 20; p99 was 780 ms and 158. We kept the default of a shard a node, since shards can't be
split later and a large cluster is usually built for a large rate. Sizing says when to choose fewer.

### 5. At full speed: processors, and the slowest machine

At saturation a machine looked only 70% busy from inside, and we searched the profile for a serial limit. No group of threads was over 0.65 core. From outside,
the five busiest machines were at 91 to 95%: the host's work for the disk and the network counts against them too. Ids spread evenly, so the slowest machine
sets the rate of all. From 5 machines to 30, the peer thread's cost doubles, from 0.7 µs an attempt to 1.3, as messages get smaller. The rest stays.

Overload overstates the cost a little. The generator sends verdicts on time while its clicks queue, so verdicts wait for their clicks, and
looking for them took 5% of the CPU.

A first run on 23 machines reached only about 6 million/s, with five generators that started cold at each step. One four-core generator is
good for about 1.2 million/s through the tunnel.

## Wrong guesses

- We expected the batches from every click shard to every ledger shard to break first, and added a setting for fewer ledger shards. Deliveries
  became one a publish meanwhile, and the ledger's thread took 0.01 core at 100 nodes. The setting was removed.
- We expected the id index to grow dearer through a day. CPU an attempt moved by −2% and +6% in two runs, with 330 million ids a node.
- The first full day's replay of old ids stopped at once. Some of the day's first clicks were late by hours, so by then they were rightly
  too old, and the generator ends at any rejection. That day (a16818c, 2.48 billion attempts) was exact, and sealed in 167 s. The second day's replay
  used `--late 0`, so the ids of the late clicks came with other times.
- The generator's "longest gap" could be too low before 9b882b1, so for those runs the slowest confirmation is given in its place.

## What would break first at 1,000 nodes

None of this was run. It follows from the design and the 100-node runs, in the order in which we expect it.

1. **Fan-out.** Each gateway sends each click shard a message on every beat. The beat stops growing at 50 ms, so with 512 shards a node sends 10,000
   messages a second and receives as many, five times what it does at 30. A request also waits for the slowest of about 90 shards, so one slow machine in
   a hundred is in most requests. Clients that route by id, or a second tier of gateways, would cure the first; nothing here cures the second.
2. **Starting.** Every node opens TLS connections to every other, and tells all of them when a replica's role changes. Forming took 54 to 80 s with 100
   one-core nodes, and grows at least in proportion.
3. **512 partitions** allow 512 click leaders. With three replicas, 1,536 nodes could hold data, but only 512 would lead.
4. **Status** asks every shard and node, and gives them one second.
5. **Knowing who is down.** Heartbeats used to slow by 20 ms a node, so that from about 700 nodes a clock reading would have expired before the next, and
   leaders would have stopped stamping. Now a node hears its shards' nodes twice a second and twelve others in turn, at a fixed cost. But at 1,000 nodes it
   takes 40 s to notice the loss of a node with which it shares nothing. Routing doesn't wait for that, since a new leader tells everyone.
