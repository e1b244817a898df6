# The beat

Superseded by [Loops are locks](loops-are-locks.md) for the threads, the length of the beat and the linger. Beats of the wall clock remain.

## The problem

In 0.1.0 the HTTP and peer threads took 1.4 cores at 250,000 attempts/s, or 5.5 µs an attempt, of which parsing was a tenth. They were
woken 9,000 times a second, and on this virtual machine a wake-up, with the cold caches after it, costs about as much as a whole request.
Each request woke a network thread twice. Each gateway sent to each shard every 3 to 6 ms, though a shard made an entry only every 10 ms.

## Options

| option | |
|---|---|
| A longer linger in the gateway | Its wait adds to the leader's, since the two timers know nothing of each other: up to 20 ms before the commit starts. Not built. |
| One message in flight to each shard | As few messages, and no timer. But a click waits for the last commit and then for the next entry. Not built. |
| The leader tells each gateway when its next entry leaves | Needs no clocks, but each shard has its own moment, so a gateway wakes once for each. Not built. |
| One set of threads for HTTP and peers | Saves a hand-off a round, but a flood of requests could delay heartbeats and votes. Not built. |
| **Rounds on beats of the wall clock** | One wait in place of two, and all of a round's work falls together. Chosen. |

Nodes already need clocks within 2 s, and in practice have them within a millisecond. With worse clocks a leader makes an entry for each
gateway's message, which costs CPU and no latency.

A thread that waits on its sockets is woken by each request, whatever it then does. So under load it doesn't: `PacedIo` wraps Netty's own
selector, sleeps, and then asks it without waiting. Answers still wake the thread at once, since waiting for the next beat would add 5 ms.

## Measured

Three nodes on 10 cores, one run each. The rest of the machine was busy, so CPU figures are high by up to a third.

| at 250,000/s | HTTP threads, cores | peer threads | their wake-ups/s | p50, ms |
|---|---|---|---|---|
| 0.1.0 | 0.61 | 0.77 | 9,050 | 13.5 |
| The beat, fewer threads, and the transport's changes below | 0.41 | 0.42 | 4,550 | 11.8 |

The peer threads carry Raft's messages too. Counting messages by the millisecond showed the rounds in step: 86% of the gateways' messages
left in the beat's first millisecond, 81% of the appends in its fourth, and 85% of the answers in its fifth and sixth. About one round in
six sends twice, when one thread has finished before the other has read anything. That costs 3% of the messages, and was left.

One gateway alone, before a stub of the shards, takes 0.80 µs an attempt at 1 million/s: half in parsing, a quarter in the kernel, and the
rest in Netty and our own handling. A Netty server that only answers took 0.33. At 83,000/s one network thread took 0.106 cores and two took
0.115, so moving connections between threads as the load changes would gain nothing worth its code.

Two changes for the collector's sake followed, since at saturation thousands of requests are under way and all that they hold is copied in
each pause. A thread now reads one body after another into the same array, which nearly halves what the gateway allocates. A waiting request drops its
headers, and its rows once they are in a message. One pair of runs of the lone gateway gave 0.92 µs before and 0.82 after.

Native transports don't pay. The lone gateway at 1 million/s took 0.79 µs on NIO, 0.80 on epoll and 0.76 on io_uring, one run each, with
0.18 to 0.20 of it in the kernel every time. That time is in TCP, not in entering the kernel.

## A shorter beat, or none

Could the timers simply go, now that the messages are cheaper? [A patch](../experiments/beat-knobs.patch) on bbe7590 made them settings. Three primed nodes ran on 6 cores, one run of
15 s each after 35 s, on two machines for each rate. CPU includes what the compiler still did. Every run was exact.

| beat; the leader's linger, ms | 25,000/s: cores | p50, ms | 250,000/s: µs an attempt | p50 / p99, ms |
|---|---|---|---|---|
| **10; 10 to 25** | 1.7; 1.0 | 22; 21 | 13.0; 11.1 | 13 / 24; 12 / 22 |
| 5; 5 | 2.6; 2.5 | 8; 7 | 14.4; 13.2 | 8 / 18; 8 / 17 |
| 5; none | 2.9; 2.7 | 4.6; 4.0 | 15.5; 14.7 | 8 / 18; 7 / 16 |
| 3; none | 2.6; 2.5 | 4.2; 3.9 | | |

An answer in 4 ms costs about 10 ms of CPU a request, because it wakes some forty threads over three shards. So the timers stay until a loop owns its sockets, its replicas and their logs.
Batching that follows the load must come after that change, not before it.

## The transport

A gateway's rows were encoded as CBOR, wrapped in a second record, and encoded again, which made four or five copies on each side. Long arrays now
leave the CBOR and travel as blocks of their own, copied once on each side. This needed no change to any message, so Raft's entries and file
copies gained too. Writes to one peer share a flush.

Calls within a node had a `CompletableFuture.orTimeout` each. Setting and cancelling those woke the JDK's timer thread 1,700 times a second
over three nodes, for timeouts that never fire. `Deadlines` sets a timer only for the earliest.

## One click a request

At 100,000 requests/s a request costs the HTTP threads 27 µs, over half of it in the kernel. On 19,000 connections, for 40 s after 50 s of
warm-up, p50 was 14 ms and p99 29 ms, on 3.8 cores. Two earlier runs had a p99 of 300 to 400 ms: in one [the generator](load-generator.md)
was saturated, and both met the nodes' first segment roll, whose cold code took all cores for seconds.

Two generators of 10,000 connections each reached the full 20,000, exactly counted. The one with cores of its own saw a p99 of 31 ms. The
other shared overloaded cores, and saw 507 ms.

## Priorities, which didn't help

At 1.5 million/s I suspected that background work kept the network threads from a core. Within one run, the background and compiler threads
were set to nice 10 and back every 15 s. The HTTP threads waited for a core 0.24 to 0.30 s a second either way, and the spikes in p99 stayed.

## A slower beat for light loads, which lost

At 25,000/s a node gets a request every 12 ms, so most rounds hold one and the beat joins nothing. [A patch](../experiments/slow-beat.patch)
held small rounds for a 30 ms beat, but only after seeing that senders did not wait for each answer. I expected it to save 0.12 cores.

| at 25,000/s, one run each | peer, HTTP and click threads, cores | their wake-ups/s | p50 / p99, ms |
|---|---|---|---|
| The 10 ms beat alone | 0.26, 0.16, 0.12 | 5,150 | 21 / 28 |
| With the slower beat | 0.27, 0.17, 0.10 | 3,450 | 19 / 35 |

A third of the wake-ups went, and no CPU. A pair of runs on shared cores agreed. Both were in the JVM's first minute, when code that runs
less often is also compiled later, so a long run might show some gain. That was not enough to keep a second heuristic.

## Many shards

A gateway sends to every click shard on every beat, so a cluster's messages grow with the square of its nodes. Hence the beat grows with
the shards, which holds a gateway to 2,000 messages a second up to 100 of them. Splitting a request 100 ways costs the gateway itself
little: before 100 stub shards it took 1.16 µs an attempt at 500,000/s, without the messages' own cost.
