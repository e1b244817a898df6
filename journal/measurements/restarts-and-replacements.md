# Restarts, replacements and a day's ids

## The questions

On one machine, five nodes had 15 cores that other work filled many times over, with a load average of 295. A run at 30,000/s stood still for 94 s. Its disk had room for a tenth of a shard's day.
So these need five 4-core machines and a generator, in two sets:

1. Which moments of a rolling restart make its tail, and does compiling before a node takes leads shorten it?
2. With a day's ids in a shard: how long is the gap when its computing replicas are lost, and do clicks feel `nodes replace` of two nodes, at a fixed and at a steered rate of copying?

[Another page](slow-and-dead-machines-targets.md) sets the results beside their targets.

## How it was measured

With [the rig](../experiments/machines), five replicas, TLS and the routing client. [`tenths.patch`](../experiments/machines/tenths.patch) has the generator count slow requests by the tenth of a second, to lay beside the nodes' logs.
A restart run is `rate=250000,reads=5000,seconds=100,fault=roll`, which stops a node every 20 s without waiting for health. Each run below was exact in 50 to 500 advertisers.

**The hosts were too noisy to show 50 ms.** With no fault, the writes' p99 was 59 and 77 ms. Hosts took up to 1.7 cores from a server, and at times 2 from the generator.
A server's bare round trip had a p99 of 8 to 51 ms, and its bare sync 2 to 27. The generator had four cores, where earlier runs had eight. That was a mistake.

Four runs are void, because machines began them late or were wiped too soon. Plain HTTP was not run.

## Why reads took seconds

There are two causes. The nodes' own histograms tell them apart.

**A ledger's lead went to a replica that was not ready for it.** A new leader shows nothing until it has made the newest view, and a majority has too. A replica counted as fit once it had applied its log, but it makes views
afterwards, in the background. On a node that was busy compiling, a ledger took 12 s to warm. Reads stopped for 4 s from the moment that a lead moved there, and the slowest took 7.3 s.
One shard's reads then fill all of the client's connections, 103 a node, so every shard's reads wait. The earlier run with a p99 of 4.9 s has that mark twice: on each of three nodes, 205 or 206 reads took over a second.

The old leader now [asks first](../../docs/internals/health.md#a-node-that-returns). `ReturningNodeTest` holds a replica's background work, and expects no lead there.

**The client's queue, which remains.** 512 connections carry 5,000 reads a second only while a read takes under 100 ms. Beyond that a backlog grows, and it drains slowly. In the worst restart run after the fix, the p99 was 5.7 s,
yet no read spent over 0.5 s in a node. One node was avoided, one was stopping, and the host took two of the generator's four cores. Several reads on one connection would lift that limit; that was not built.

## Where the writes' tail comes from

| moment | the slowest click, ms | what was done |
|---|---|---|
| A lead moves | Mostly 70 to 250 | Fewer moves: 22 to 26 in a run, where there were 25 to 39 |
| A process takes its first click lead | 135 to 850 | Nothing that helped. It compiles about 1,700 methods in those 5 s |
| One node gets most of another's leads | Reads took up to 0.4 s, for 20 s | Successors are chosen by leads of all kinds, and ledgers elect in the opposite order |
| A node warms up to eight replicas at once | Not separable from the stop that causes it | Nothing |

The moves fell because a node that returns first gets the shards whose home it is. Before, it took whichever came first, and passed it on later. The simulation showed one more fault:
a node that restarted between two letters was never seen to be unfit, and got leads at once.

These p99s are in the order of their runs. The last five had a fresh cluster each, and 35 s of warm-up. The changes were timed only together.

| leads move | writes, ms | reads | note |
|---|---|---|---|
| As before | 114 | 167 | |
| As before | 109 | 87 | |
| As now, but for the quick restart | 71 | 88 | |
| The same | 151 | 6,615 | The reads' backlog came from the generator's start, before any stop |
| **As now** | 84 | 69 | |
| As before | 100 | 105 | |
| **As now** | 252 | 5,706 | The client's queue |
| As before | 92 | 93 | |
| **As now** | 76 | 53 | |

The three best runs are of the new code, and so are the two worst. **So these runs don't show that the p99 is lower.**

### Compiling at the start failed

The idea was to have a node compile a leader's code before it leads. [The patch](../experiments/compiling-at-start.patch) initializes all 6,500 classes of the rehearsal as a node starts.

| variant | writes' p99 | reads' p99 | the slowest click at a first lead |
|---|---|---|---|
| Classes initialized | 95 | 298 | 111 to 206 |
| That, and `AOTCompileEagerly` | 86, 122, 151 | 381, 202, 179 | 98 to 818 |
| Those, and `SkipTier2IfPossible` | 131 | 4,669 | 138 to 217 |

A first lead was usually cheaper, but the p99 was no better, and the last variant filled a node's cores for 20 to 30 s. None was kept. Not tried: rehearsing moves of leads in `prime`.

## A day's ids

One click shard was filled at 800,000/s, with sequential ids so that they fitted the disks. That fill's totals were not checked. At the faults it held **470 to 627 million attempts**, 3% of them retries.
A full day gives each of five shards 430 million. A real node would warm several such replicas at once, which was not run.

Three of five replicas compute, so the loss of two nodes leaves one. Losing all that compute is losing a majority, as it is with both of three replicas. Processes were killed, so their connections were reset.

| lost | attempts/s | longest gap in confirmations | counts stood still for |
|---|---|---|---|
| The leader and a computing follower | 250,000 | 568 ms | 45 s |
| | 50,000 | 541, 260 ms | 36, 40 s |
| All that compute, and started again at once | 50,000 | **31, 38, 39 s** | As long |

A further run meant to kill the leader, but its lead had just moved. The run of 31 s began late, and lost four replicas. In the last row's runs, 2 to 18 reads failed.

A replica took 24 to 44 s to warm, or about 60 ns an id. By [an earlier measurement](../decisions/storing-replicas.md), most of that builds the fingerprint table, which one thread does.
Its parts are independent, so more threads would shorten it where cores are free. That was not built.

## Replacing two nodes

Two nodes were killed and wiped, and each ran `nodes replace` at once. That worked in all nine runs, with no error in any log and no failed read.

With five shards, under a minute of clicks and 250,000/s, the writes' p99 was 298, 202 and 158 ms, and the reads' 4,506, 190 and 331. In the first run no read spent over a second in a node.

With the one large shard, each new node had about 14 GB to copy. At 100,000/s and 5,000 reads/s, in turn:

| rate of copies | MiB/s that a node copied | writes' p99 | reads' p99 |
|---|---|---|---|
| [Steered](../decisions/rate-of-copies.md) | 76, 71 | 128, 225 | 151, 384 |
| Fixed at 256 | 109, 101 | 204, 213 | 93, 146 |

A computing replica was lost in both steered runs and in neither fixed one, so the rows are not alike. In several runs many clicks were over 50 ms before the fault. One copy was timed to its end: 118 s, at the fixed rate.
**So the steering gave way, but no gain for clicks is shown, nor a rate above the old one.**

Two earlier runs sent 250,000/s to that one shard, which overloaded its leader. Their writes' p99 was 571 ms with the first steering, and 9,232 at the fixed rate.
