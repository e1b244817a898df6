# What feeds an overload: a convoy in the client, and voids that overtake their clicks

**The target is 90% of the top rate when three times that is offered. It was at 47 to 63%, and fell to 18% in [the runs that found the main cause](#the-convoy).** That cause is gone, and so are
[the second encoding](../bugs/replicas/2027-01-10-archive-encoded-twice.md) and [a node's own repeats](tickets-for-repeats.md). **It now [holds for 25 s, and misses over two minutes](#since-the-convoy).** The first sections tell what we believed before.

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
So nothing in the shards is the bound: the nodes refuse part of each burst, and then wait for the next. **Why the sender bunches is not found.** Its 47,000 refused requests may return together, or its own pauses may gather them. Three busy cores at a twentieth of the rate never idled.

**The count of refusals says nothing.** It was 8,000 to 27,000 requests a second in good steps and bad. A full buffer of 47,000 requests that each wait about 5 s gives that many, whatever the nodes do.

## Left

- A sender whose verdicts share a buffer with its clicks, as the generator's do, fills it with paced voids within minutes. Then they pass at the offered rate, which would cost about a fifth of the cores.
- Refusals, the collector and old retries took about 0.5 µs an attempt in the table of the time. Old retries have since become cheaper.

The disk is a cause of its own on this machine: it slows to about 500 MB/s after some seconds. A top rate that is timed first, and an overload that is timed after it, differ by that too.
