# Loops are locks

Superseded by [The cost of a light load](light-load.md) for late followers and gathered leaders.

## The problem

A confirmation passed about ten threads, and a round of three shards woke about 75. On our virtual machines a wake-up costs some 30 µs in the kernel, and the woken
thread then runs on cold caches. At 25,000 attempts/s the nodes spent 150 µs for each wake-up, all told. [The beat](beat.md) and a linger of up to 25 ms kept
the rounds few, and were nearly all of the p50 of 21 ms.

The plan was a few threads that each own client sockets, peer sockets, replicas and Raft members. Three things spoke against that:

- A replica can wait: for an old id's file, a verdict's history, a spilled table, an entry that left memory, or its own start. Each would have to be moved off, and so would each future one. One that was missed would stop the node's heartbeats.
- At 4 million/s a node's share needs more than one thread, and at 25,000/s it should have one. No fixed split suits both.
- A request touches every shard, so with several such threads most of its clicks change threads anyway.

## What was built

A loop is a lock and a queue, which any thread of ordinary priority may run (`SocketLoop`). While a loop's turns are brief, the thread that gives it a task runs it.
Replicas have no threads of their own: brief ones run on the node's thread, and busy ones in a pool. A replica never holds the node's loop, so a watcher can give that loop a new
thread, within 50 ms, if the replica hangs. That one rule covers every way of waiting, and none had to be moved. [The manual](../../docs/internals/threads.md) has the rules.

Netty's channels, buffers and TLS stayed. Its event loop went, since it waits and handles in one call, and is bound to a thread. The bytes between nodes did not change.

## Measured

Three nodes on six cores of a 32-core AMD EPYC virtual machine, whose other cores were fully loaded. It was in a slow phase: the code before took 1.17 cores at 25,000/s, where the
manual says 0.8. Separate runs differed by more than the options do, so [a patch](../experiments/loop-knobs.patch), on about 3747cebb, switched between them every 1.4 s in one run. Figures are
medians of five or six such seconds. Cores leave out the background threads, the collector and the compiler.

| with a beat of 5 ms and no linger | 25,000/s: cores | wake-ups/s | 250,000/s: cores | wake-ups/s |
|---|---|---|---|---|
| A thread for each role | 1.17 | 19,300 | 1.84 | 21,500 |
| The thread that brings a task runs the socket loop | 1.15 | 17,600 | 1.65 | 17,900 |
| **And brief replicas run on the node's thread** | 0.97 | 13,400 | 1.51 | 13,200 |
| The same, with turns of up to 2 ms counted as brief, not 0.5 | 0.95 | 13,300 | 1.51 | 12,100 |
| That, and the logs are written on the node's thread too | 0.87 | 10,200 | 1.43 | 9,500 |

Writing the logs there lost. It saves 5 to 8%, but a node's three syncs then take turns, and nothing is read meanwhile. In one run each, p50 / p99 went from 2.5 / 7.9 to 4.0 / 13.5 ms
at 25,000/s, and the p99 from 18 to 22 ms at 250,000/s.

The gain was spent on latency:

| one run each, without the compiler | before | after |
|---|---|---|
| 25,000/s | 1.17 cores; p50 21.4, p99 29 ms | 0.9 to 1.3 cores over several runs; p50 2.4, p99 6 ms |
| 250,000/s | 9.2 µs; p50 12.0, p99 61 ms | 7.7 µs; p50 5.5, p99 14 ms |
| The same with columns, recycled logs and two computing replicas | | 6.6 µs; p50 5.4, p99 11 ms |

On a quiet machine, a70ddf3f against a2403d32, primed, on ten cores, alternating. CPU includes the compiler, in the nodes' first minute. The single clicks ran at the
same time, on other cores. All runs were exact.

| | before | after |
|---|---|---|
| 250,000/s: p50, ms | 11.4, 11.5, 11.4 | 6.3, 7.0, 6.1 |
| p99, ms | 20.2, 19.7, 19.0 | 14.0, 16.6, 14.3 |
| CPU, µs | 9.2, 9.0, 9.4 | **10.3, 9.8, 10.3**, for twice the rounds |
| One click a request on 19,000 connections, offered 300,000/s: confirmed, thousands | 107, 150, 156 | 147, 152, 138 |
| CPU, µs | 49, 44, 42 | 44, 43, 44 |

**So the targets for CPU were missed:** 0.45 core at 25,000/s, 4 µs at 250,000/s, and 300,000 single clicks a second. The p50 of 4 ms was met, and the p99 of 10 ms was not.

## Batching

| option | result |
|---|---|
| A beat for each network thread, as before | With three threads, many rounds are empty, and the thread then sends out of step. Now one `Beat` serves the node |
| Send at once unless something is under way | Not built. Evenly spaced requests would each get a round up to about 150,000 attempts/s, at 3.5 ms of CPU a round |
| Spare a client that sends one request after another | Not built. It can't be told from an even stream on one connection. Past 125 requests a second it gets the beat |
| **At once while writes are few; then 5 ms while rounds take less, and otherwise 10** | Chosen |
| 20 ms under heavy load | 2.47 cores against 2.67 at 1.2 million/s. It would take 10 of the 50 ms that the p99 may have |
| A leader waits 4 ms for a heavy beat's messages, not 2 | 2.67 against 2.89 cores, with much noise. With 2 ms, a third of the beats made two entries. Chosen |

An entry waits for as many messages as the median of the last three beats brought, so a lone message waits for nothing. With no linger, a node with many click replicas would
sync too often, so `Tempo` lengthens the beat by their number.

**Late followers lost again.** [A patch](../experiments/late-followers.patch) on 5e4aa553 holds small appends to a follower that made no recent commit until the next tick. It saved 11% at 25,000/s
(1.08 to 0.97 core) and 7% at 250,000/s, where the p99 rose from 23 to 28 ms in one pair. It would also let a replica that only stores have the longest log when the leader dies.

**Native transports** were not tried again: [they gained nothing](beat.md#measured), and the profiles still have the kernel's time in TCP. Neither was a buffer outside the heap for entries. Copies and checksums
were about 40 ns in these threads, too little for counting references in the shards' logic.

## Smaller changes

Shares of the profile before the change. They were not timed apart.

| change | was |
|---|---|
| A connection's probe, which comes every 128 KiB, is answered without being decoded and refused | 35 ns an attempt |
| A batch's answer goes straight to its socket | 2 of a single click's 33 µs |
| Connections are checked on a grid of times | A wake-up for each connection every 2.5 s |
| A turn reads for at most 4 ms | Under overload, one pass read for up to 2 s before anything was sent |

One turn's frames leave in one write to each peer. With 32 click and 32 ledger shards, three nodes sent each other 4,000 TCP segments a second at 50,000 attempts/s, and 1,200 when idle.
With three of each it was 2,400 and 570. Those cores were overloaded, and the beats differ, so this only shows the trend. There is still a frame and a sync for each shard.

## What is left

I had guessed that hand-offs were most of a round's cost. They were a fifth. A round of three shards still takes about 3.5 ms: nine syncs of 130 to 190 µs, about sixteen
socket writes with their reads and wake-ups of 90 µs, and the shards' logic. Over half is in the kernel. A skeleton with one log a node and nothing else takes 1.0 to 1.3 ms.

At 1.7 million/s, in ns an attempt:

| stage | now | of that in the kernel |
|---|---|---|
| Clients' sockets and HTTP, without parsing and packing | about 420 | about 250 |
| Peers, Raft and the transport of files | 480 | about 200 |
| Logs, and reading and writing copies | 350 | about 200 |

Reusing buffers would gain little, though an attempt allocates over 1,000 bytes: making the arrays of frames, chunks, entries and parsed clicks takes about 35 ns in all. No method of ours in these stages has over 16 ns. With one click a request, the kernel has 15 of 24 µs, so 300,000/s need 4.5 cores for the kernel alone, and the generator took 50 µs a request.

[Timing each stage](../experiments/stage-times.patch) showed that the tail at 80% of the cores is waiting for a core. In the worst five seconds, applying an entry had a p99 of 20 ms for 1 ms of work, and a sync 14 ms. Pauses of the
collector took 8 to 30 ms. In calm periods an entry waited 2 to 3 ms for its turn, so pipelining would gain little.

I suspected that bursts of background work used up the idle time, and so ended their own [giving way](2027-01-06-giving-way.md). They don't: at 2.8 million/s on ten quiet cores it stayed on with and without
[a patch](../experiments/giving-way-longer.patch) against that. The p99s were 111 and 972 ms without it, and 286 and 2,955 with it, at 2.6 to 3.1 µs. One more run of each overran its time limit. In all four, the p99 of five seconds rose
in the last ten, at about 100 million ids, and in three the CPU did not rise with it. [A later trace](what-makes-the-tail.md) found other causes than the ids.

What could still pay at low rates is fewer syncs and messages a round: one log for a node's shards, and leaders that gather on one node while the load is light. Neither was tried.
