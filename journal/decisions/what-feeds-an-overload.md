# What feeds an overload: a convoy in the client, and voids that overtake their clicks

**The target is 90% of the top rate when three times that is offered. It was at 47 to 63%, and fell to 18% in [the runs that found the main cause](#the-convoy).** That cause is gone, and so are
[the second encoding](../bugs/replicas/2027-01-10-archive-encoded-twice.md) and [a node's own repeats](tickets-for-repeats.md). A later fall to half was [the generator's heap](#the-generators-heap), and not the cluster. **Over 100 s it now confirms 82 to 101%, which meets the target in one run of three. The return to the usual p99 is missed.** The first sections tell what we believed before.

## The curve

[The method](../measurements/click-path-after-streams.md#method) says what *before* and *after* are. The data was in memory. The top rate is about 3 million a second. Each pair of runs had one of the first three rates, for 12 s,
and then 9 million, for 16 s. The senders held up to 700 MiB.

| offered, million/s | confirmed, before | after | CPU before, µs | after | verdicts after, thousand/s | of which wait |
|---|---|---|---|---|---|---|
| 3 | 2.83 | 2.97 | 3.26 | 3.02 | 29 | 5% |
| 4.5 | 2.79 | 2.28 | 3.51 | 4.26 | 36 | 88% |
| 6 | 2.09 | 2.60 | 4.67 | 3.70 | 45 | 80% |
| 9 | 1.17, 1.64, 1.69 | 1.44, 1.39, 1.88 | 8.03, 5.12, 4.90 | 5.00, 5.35, 4.38 | 115, 84, 107 | 90 to 96% |

That is lower than [the 68 to 77%](longer-retry-after.md) of 0.4.0, which was offered 7 million and had a top rate of 2.6. On another machine, offered 8.4 million, one run confirmed 2.18 in memory and one 1.42 on disk.

## Where the time goes

Nanoseconds an attempt, as medians of the three runs after.

| | at 2.2 million/s | offered 9 | why |
|---|---|---|---|
| **Verdicts** | 265 | **1,265** | They come at the offered rate, and nine in ten find no click. One that waits costs about 20 µs |
| Old retries | 48 | 193 | Probably because clicks are 20 s late, so that a retry's original has left the memory |
| HTTP, answers and waking | 637 | 854 | Refusals, and up to 19,000 connections |
| The collector | 42 | 159 | |
| Writing Parquet | 196 | 163 | No longer a cause |

Duplicates stayed at the traffic's 3%, so nothing was repeated, with tickets or without. On five cores with no voids, an overload confirmed no less than the phase before it (0.86 against 0.58, and 1.21 against 1.07 million),
but those nodes were still compiling, and their host was contended.

## Why the pace of voids doesn't hold

`VerdictPace` acts only while a node refuses clicks. In steps of 2 s, one run stored 1.2, 1.4, **3.1**, 1.2 and 0.8 million attempts a second, beside 206, 84, **7**, 38 and 118 thousand verdicts. Another ended with **3.0** million beside **12** thousand.
So the top rate can come back while the pace holds, though other such steps had only 1.5 to 2.2 million.

**A wrong guess.** We thought that clicks then stand in the sockets, where no limit sees them. [A patch](../experiments/overload/pace-by-sockets.patch) also paced voids while a loop had left sockets unread for 250 ms.
It changed nothing: 115, 84 and 107 thousand verdicts a second passed, against 106, 93 and 37. It is left out.

**The likelier cause is at the sender, and is not proven.** One of those runs refused almost nothing, and left three cores idle. Verdicts came at about 100,000 a second, which an earlier run found to be the most that voids with no click reach.
The generator's clicks and verdicts share one buffer and one pool of connections. Slow or refused verdicts would fill both, so that few clicks leave. Then none is refused, the pace ends, and more voids get in.

## The convoy

That guess was wrong too, though it looked at the right machine. With [cheaper voids](cheap-voids.md) and [three signs for the pace](../experiments/voids/pace-switches.patch), `experiments/voids/quiet.py` offered three times the
rate that the same nodes had just reached. They had ten cores of a quiet machine, and their data in memory. Rates are million/s, over 14 s.

| build, and what paces voids | top | confirmed | at the end: cores in use; refusals |
|---|---|---|---|
| Before; refusals | 1.72\*, 2.54\*, 3.64 | 2.05, 2.68, **1.21** | 8, 10, **4**; many, many, **none** |
| Cheaper voids; refusals | 2.75\* | 1.46 | 7; none |
| The same; also a queue | 2.75\*, 3.69, 3.59 | 1.44, 0.66, 0.86 | 6, 4, 4; none |
| The same; also unread sockets | 3.69, 3.59 | 0.90, 0.72 | 3, 3; none |
| **No voids at all** | 3.59 | **1.36** | 3; none |

\* Probably still compiling, so these are too low, and less was offered.

So the collapse needed no voids, and the nodes were idle in it. It settled at one rate for each number of the generator's threads: about 1.2 million/s when 8 million were offered, and 0.7 when 11 were.
Those threads were waiting for each other. `SendBuffer` gave turns by waking all its writers, of which the first took its room and woke all again. A writer that came back queued behind the others, so the queue never ended, **though the buffer was empty**.
Voids only seemed guilty: they have a thread of their own, and so kept much of their rate while the clicks lost theirs. Any program with many busy threads on one client could meet this after any stall.

`experiments/voids/Convoy.java` shows it with no cluster, on four cores. Now whoever frees room hands it to all the writers that it fits. One run each, in thousand requests a second:

| writers | before a stall | after it, as it was | after it, now |
|---|---|---|---|
| 4 | 122 to 132 | 127 | 127 |
| 7 | 121 to 137 | 19 | 128 |
| 9 | 125 to 140 | 8 | 129 |

`SendBufferTest` failed without the change.

## The pace leaked

In the first run above, 28,000 to 42,000 verdicts a second passed, of 52,000, while 9,000 requests of clicks or more were refused. The likely way is that a node paced voids only if it had itself refused clicks, and a client takes a refused batch to the next node.
A shard's queue shows at every node, so that now paces them too, if it holds over 512 of the node's clicks. `ItemLimitTest` shows the sign on a model. **Its gain is not measured:** the convoy hid it, and runs on a busy machine gave only noise.

## After an overload

Twice the overloading sender was killed, and a new one began at once at 80% of the top rate. Its p99 was 473 and 509 ms in its first 5 s, while it compiled, then 69 and 63, and then 56 and 57. Both runs were exact. They followed a convoy, so the nodes had no backlog.

## Since the convoy

`quiet.py` ran on the same kind of machine, with three unprimed nodes on ten cores, their data in memory, and plain JSON in requests of 100. The build was that of the index of histories. Each row is one run, and rates are million/s.

| offered three times the top rate | top, just before | confirmed | µs an attempt | voids, thousand/s |
|---|---|---|---|---|
| For 25 s, with no voids | 2.41, 2.78 | 2.59 | 3.8 | |
| For 25 s, sent to its end, and exact | the same | 2.60 | 3.7 | 1 to 2 |
| For 2 minutes | 2.97, 1.96; and 3.26 afterwards | **1.60** | 4.5 | 0 to 2 |

- **For 25 s it confirms 94% of the better top rate,** and voids no longer matter: the pace holds them to a thousandth of the clicks. The host took some CPU in those two runs.
- **Over two minutes it confirms about half.** The offer was 5.9 million, three times the 1.96. In steps of 15 s it confirmed 1.9, 1.6, 1.1, 1.2, 1.1, 1.2, 2.7 and 2.2, on 10, 7, 5, 5, 4, 6, 10 and 10 cores. So for a minute the nodes refused clicks while half their cores were idle, and then they recovered by themselves.
- **After it,** a new sender at 1.57 million had a p99 of 434 ms in its first 5 s, while it compiled, and then 26, 34, 86 and 25. It was exact. That is 80% of the 1.96, but only half of the best top rate.
- The top rate itself swings between 0.9 and 3.9 from one 2 s to the next, with all cores busy. A recount that works ahead was probably running by then.

**In the idle minute, clicks come in bursts.** A second run, on a later build, confirmed 1.39 of a top of 2.77 over 110 s, and fell to 0.9 on four or five cores. With `TRACE=FILE` it sampled the nodes every 11 s.
In five samples of ten they held no click at all, and in two others 157,000 and 182,000. No shard refused anything itself, at most two segments waited for the archive, and the outboxes were empty. In two dumps of the threads, the network loops slept.
So nothing in the shards is the bound: the nodes refuse part of each burst, and then wait for the next. Its 47,000 refused requests might return together, or the sender's own pauses might gather them. It was the second. Three busy cores at a twentieth of the rate never idled.

**The count of refusals says nothing.** It was 8,000 to 27,000 requests a second in good steps and bad. A full buffer of 47,000 requests that each wait about 5 s gives that many, whatever the nodes do.

## The generator's heap

**The sender stood still for up to 79% of the time.** A full buffer of 700 MiB outlives each young collection, so about 400 MB are promoted each time. `bench` starts with 5% of the machine's memory, and the JVM grows the old generation
towards 25% before it collects it once. Each growth touches fresh pages within the pause, which is dear on a virtual machine: one pause of 1.23 s had 1.08 s of system time.
That explains the whole course. The first 15 to 25 s are good, while the initial heap fills. Then come bursts between pauses of 2 s. When the heap can grow no more, it is collected, and all "recovers by itself".

[A stub](../experiments/overload/Stub.java) that takes 2 million clicks a second shows it with no cluster, on four cores of a busy machine. The two heaps alternated, three times each.

| generator's heap | young pauses from the seventh on, s | confirmed from 20 to 45 s, million/s |
|---|---|---|
| 4 GB, and may grow to 11 | 0.2 to 1.5, 1.3 to 3.6, 0.6 to 3.3, while it grows | 1.4, 1.0, 1.0 |
| 4 GB, fixed | 0.1 to 0.2, 0.1 to 0.3, 0.1 to 0.3; full ones take 0.4 | 1.9, 1.8, 1.8 |

Twice the growing heap reached its first full collection, and the rate went to 2.0 at once. Then three real nodes, as above, were offered 4.5 million by [long.py](../experiments/overload/long.py). This is one run, and the nodes were warmer in its second half.

| generator's heap | confirmed by 10 s, million/s | nodes' cores | the generator stood still, % |
|---|---|---|---|
| As `bench` sets it | 1.8, 1.4, 1.0, 1.2, 1.0 | 9, 6, 7, 7, 6 | 14, 53, 79, 78, 64 |
| `-Xms12g -Xmx12g -Xmn8g` | 2.6, 2.6, 2.9, 3.1 | 10 | 1 to 2 |

**Wrong guesses.** We suspected the client's back-off, `Retry-After` and the nodes' limit of falling into step, and the client's window of draining. With the same code and a fixed heap none of that shows:
[a trace of the client](../experiments/overload/client-trace.patch) had no request wait for the window, and none fail. The earlier trial on three cores never idled, probably since its buffer was scaled down too.

| option | |
|---|---|
| **Say in the manual that a large buffer needs a fixed heap** | Chosen. No code of the nodes or the client is at fault, and the client's own buffer is 64 MiB |
| Cap the heap of every `bench` at its first 5% | A small machine could not hold the usual buffer. Not built |
| Another collector for the generator | Every latency that was measured would change with it. Not tried |

## The overload, with a sender that keeps going

Three primed nodes had ten cores of a quiet 32-core AMD EPYC virtual machine, and their data in memory. The traffic was plain JSON in requests of 100, with 1% voided.

```
long.py warm:4.5:15:64 top:4.5:12:64 over:9.5:100:700:exact,-Xms12g,-Xmx12g,-Xmn8g after:2.4:18:256:exact top2:4.5:12:64
```

| million/s | run 1 | run 2 | run 3 |
|---|---|---|---|
| The top rate, for 12 s just before | 2.54 | 3.63 | 3.47 |
| **Offered 9.5, for 100 s** | **2.56** | **2.98** | **3.08** |
| Its share of that top rate | 101% | 82% | 89% |
| Its worst and best 10 s | 1.6, 2.9 | 2.4, 3.6 | 1.6, 3.7 |
| The top rate afterwards | 2.48 | 2.81 | 2.72 |
| µs an attempt: before, overloaded, afterwards | 3.8, 3.8, 3.5 | 2.7, 3.3, 3.5 | 2.8, 3.2, 3.6 |
| The overload's totals | Exact | **Not checked** | **Not checked** |
| Then 2.4 from a new sender: p99 by 5 s, in s | 0.6, 3.6, 7.4, 10.3, 11.2 | 0.9, 2.5, 2.7, 2.8, 3.6 | 3.3, 8.0, 9.9, 0.07, 0.06 |
| Its totals | Exact | Exact | Exact |

- In runs 2 and 3 the generator ended without a word as it began to compare. The first run had left 30 GB in memory, so it was probably killed for lack of room, which may also have slowed the nodes. We have no log that says so.
  A later overload of 75 s on three shared cores, with few refusals, was exact.
- **What stands before 90% is CPU.** All ten cores were busy in every step. They refused about 12,000 requests a second, each of which must be read, and the top rate itself was a fifth lower afterwards in runs 2 and 3.
  The two were not told apart. Against the mean of both top rates the shares are 102, 93 and 99%, but the later one may still have had the earlier sender's backlog beside it. Run 1's first was probably still compiling.
- **The usual p99 did not return within 10 s.** It took 15 s once, and over 20 s twice. This trial is harder than the earlier ones, which killed the flood: here its buffer of 4.4 million clicks drained beside a sender that had just started, under the same token.
  By the code, whatever is refused then is told to stay away for up to 9 s, which alone spends the 10. And 2.4 million was 85 to 97% of the top rate afterwards, not 80, so a backlog had little room to shrink.

**One slow shard stops a sender's other clicks,** as on [thirty machines](../measurements/thirty-machines-0.5.0.md#the-tail-is-a-second-lead). Nothing was changed for that. A stream's clicks are spread over all shards, and `submit` may drop none.
So with any bounded buffer, the stream must slow to its slowest shard. A share of the buffer for each shard would only block it sooner. The cure is to spread the leads.

## Left

- A sender whose verdicts share a buffer with its clicks, as the generator's do, fills it with paced voids within minutes. Then they pass at the offered rate, which would cost about a fifth of the cores.
- Refusals, the collector and old retries took about 0.5 µs an attempt in the table of the time. Old retries have since become cheaper.

The disk is a cause of its own on this machine: it slows to about 500 MB/s after some seconds. A top rate that is timed first, and an overload that is timed after it, differ by that too.
