# A leaner gateway, and overload

Superseded in part by [admission](admission.md), which changes what is refused, and when the limit returns to rest.

All figures are from a 32-core machine with a load of 15 to 140, so only pairs that ran at the same time mean much. "The lone gateway" is
the real HTTP server and the real generator before stubs of three shards, which answer 3% of the clicks as duplicates.

## Where the time went

The network threads took 785 ns an attempt in requests of 100. A profile's shares of that:

| stage | ns | floor | |
|---|---|---|---|
| Parsing and packing | 330 | about 110 | The floor is a trial that reads one shape only |
| Writing the answer to the socket | 170 | the same | Kernel. On loopback it includes delivery, and waking the sender |
| Reading the socket, and polling | 100 | the same | Kernel |
| Decoding and routing | 50 | 10 | |
| The answer's JSON and headers | 75 | 10 | |
| Joining, sending, sleeping and the rest | 60 | | |

So the roofline is about 450 ns, of which the kernel has 270. With one click a request, the kernel had over half of 40 µs.

## Changes

| change | gain |
|---|---|
| [The scanner's layouts](parsers.md#a-scanner-before-jackson) | 200 to 150 ns a click |
| A known head, the answer as one buffer with its JSON written directly, and one lookup of a token's memory count | 786 to 723 ns an attempt, and 152 to 133 bytes allocated. With one click a request, on 6,000 connections: 36.6 to 32.2 µs, and 3,900 to 2,600 bytes. One pair each; the three were not timed apart |
| All of these, against the start | 915, 822 and 940 to 692, 730 and 814 ns, in three pairs at 300,000/s |
| The client copies an item into its batch whole | The generator writes a click in 175 ns, not 280 |
| Netty's pooled allocator in place of its adaptive one, by `-Dio.netty.allocator.type=pooled` | None: 731 and 723 against 748 and 725 ns. I had blamed cold read buffers |

A known head is compared only with its own connection's last one, so the time that takes tells nothing about another sender's token. A hash of the
token was not kept with it: that is under 1% of a request. One read buffer for each thread was not built, since a connection with half a head
would pin all 64 KiB of it. Rows are still copied once when a round's parts are joined, which did not show in the profile.

300,000 single clicks a second on six network threads leave 20 µs for each. That was not shown here: at 25,000/s a request takes 32 µs, of
which 19 are in the kernel. It falls as rounds get fuller, but more threads are probably needed.

## Overload

The target is a p99 of 250 ms for what is taken at twice the capacity. Nine queues of 131,072 clicks are 400 ms of work at 3 million/s, which the
old limit also aimed for. A lower fixed limit would refuse during a failover, whose gap of 400 ms at 80% of 4 million/s already overflows this one.
What tells the two apart is the queue's trend: after a failover it shrinks. `ItemLimitTest` drives three nodes' limits against a model of a shard.

| guess | what went wrong | rule now |
|---|---|---|
| An overloaded queue grows | In a real cluster the generator ran out of connections, so the queue stood at over a second and never grew | A long queue that doesn't shrink for 2 s counts too |
| The limit can be the rate times the target | With a commit of 900 ms the model fell to 3% of its throughput for seconds | The target is at least 1.5 times the quickest answer of the last minute, and rises if a lower limit costs throughput and answers stay slow |
| That lesson need last only while overloaded | The last minute still held quick answers, so the limit fell again every 5 s | It replaces them |
| A low rate means a slow shard | In a real cluster the senders paused, and the limit fell to a fifth while answers took 5 ms | It doesn't fall while all answers are quick |

The lone gateway, before stubs that do 200,000 clicks/s, commit in 15 ms and now and then pause for 80 ms. One run each:

| | offered/s | taken/s | taken p50 / p99, ms | refused p50 / p99, ms |
|---|---|---|---|---|
| Old limit | 335,000 | 198,000 | 504 / 709 | 2 / 11 |
| **New limit** | 398,000 | 194,000 | 96 / 163 | 3 / 12 |
| New limit; uneven arrivals of 10 clicks on average | 160,000 | all | 35 / 156, until confirmed | none |

The 2% are probably the stubs' pauses: while one shard is full, whole requests are refused, and the short queues of the others run dry.

Three real nodes on three busy cores, cold, were offered 511,000/s and took 301,000, all exactly counted. What they took had a p50 of 189 ms
and a p99 of 524, **which misses the target**. Refusals had a p99 of 310 ms, so much of that was spent in the sockets, while the network threads
waited for a core. The old limit was not run beside it, and ten cores were not tried.

Not built: refusing when the network threads themselves are behind. A refused body must still be read and answered, which is about half of a
request's cost. At twice the capacity such a thread would have next to nothing left for taking any.

## The generator

It used 2.7 cores for 2.2 million attempts/s, before the change above: 450 ns in the sending threads and 500 in the I/O threads. At 4 million/s it starts
four of each, which would each be half busy. After the change it sent 3.4 million/s on 3.5 cores, while it shared six with the lone
gateway. So twelve should be ample, though that was not run.
