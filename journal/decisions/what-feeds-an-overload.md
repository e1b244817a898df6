# Voids that overtake their clicks feed an overload

**The target is 90% of the top rate when three times that is offered. It is missed: 47 to 63%.** Two causes are gone, [the second encoding](../bugs/2027-01-10-archive-encoded-twice.md) and [a node's own repeats](tickets-for-repeats.md).
The largest is traced, and is not cured.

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

## Next

1. Give the generator's verdicts a client of their own, as a fraud system has. That tells the sender's part from the cluster's.
2. Make a waiting void cheap. Its profile is flat: reads of history files, filters, and the id's key. `WaitingDay.contains` then adds 60 to 140 ns to every click.
3. Only then pace by another sign. Any pace clogs a sender that shares its buffer.

The disk is a cause of its own on this machine: it slows to about 500 MB/s after some seconds. A top rate that is timed first, and an overload that is timed after it, differ by that too.
