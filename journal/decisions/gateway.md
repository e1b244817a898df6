# The gateway

It must turn HTTP into rows for the click shards cheaply, tell each item its own fate, and refuse what it can't carry. All
figures are from a 32-core VM that was heavily loaded (load 25 to 90), so they are CPU time, and only ratios from runs
made side by side mean much. No latency figure here is a product figure.

## Server

Netty directly, with a route table of our own. Vert.x was not tried: we need to refuse from the head alone, account for every
body byte, and overlap pipelined writes, and those are the parts that a framework hides. The table declares each route's roles
and the records that it takes and gives. `/openapi.json` is made from it, because routes are added from many files and a written
one would drift.

Epoll was built and dropped. With one click a request at 100,000/s on 18,000 connections, the HTTP threads took 41 µs a request
on epoll and 42 µs on NIO, half of it in the kernel either way. Both runs held the rate on 10 cores, with a p99 of 323 and
195 ms against a target of 50. The generator's limit of 20,000 open files ruled out the full 20,000 connections.

Fuzzing the wire found the worst bug. After an answer that ends a connection, we shut the output and drain the input. A Netty
channel is never writable after that, so back-pressure stopped the draining, and each such connection was held for 10 s.

## Parsing

Nanoseconds a click, from bytes to packed rows, in requests of 100; the minimum and the median of 400 interleaved passes.

| body | Jackson, first version | hand-written reader first | Jackson as shipped (a later run) |
|---|---|---|---|
| NDJSON, UUIDs, epoch times | 448, 781 | 236, 366 | 400, 705 |
| array | 459, 792 | 232, 369 | |
| RFC 3339 times | 473, 820 | 267, 435 | 412, 732 |
| ids of 128 characters | 558, 948 | 281, 434 | |
| two unknown fields | 546, 952 | 294, 467 | |
| a nested unknown field | 539, 966 | 544, 971 | |

The early trial had 370 ns for Jackson, and 1,180 with `Instant.parse`. ITU on the parser's own buffer makes
RFC 3339 almost free. It refuses `-00:00`, which RFC 3339 allows, so that is mended around it.

Matching names is the largest part of Jackson's time. Asking for the expected name with `nextName` instead of the matcher changed
nothing (a minimum of 408 ns either way).

The [hand-written reader](../experiments/plain-json/README.md) saves 0.2 to 0.3 µs a click. I had guessed at four times faster, and
got two. It was in the product for a few minutes. It is a second JSON reader whose every difference from the first is a billing
bug, and the whole path then took 9 µs, so it went out again. [Other libraries](parsers.md) were compared later.

One parser reads a whole body, since one for each line would cost objects for each click. But a parser can't resume after a
syntax error, so a broken body is read again in pieces. For an array I first meant to split at commas and reject what doesn't
parse. A lost quote can then merge two items, and as results are by position, a client would take a lost click for accepted. So
the splitter refuses the body unless quotes and brackets match.

`250000.0` is refused as a cost, though it is whole. A sender that writes it is using floating point or the wrong unit.

## Coalescing

A wake-up costs about 64 µs on this VM, as much as parsing a request. Microseconds of CPU an attempt at 250,000/s, over all three
nodes, one run each, back to back:

| design | HTTP threads | peer threads | p50 |
|---|---|---|---|
| A 2 ms timer for each shard; answers handed to an HTTP thread | 3.13 | 3.66 | 15.5 ms |
| One round for all shards, sent by the first request after 3 ms; answers shared out where they arrive | 2.66 | 2.88 | 18.0 ms |

The second shipped in 0.1.0, and [the beat](beat.md) has replaced it. At this rate most of the cost is still not parsing: at about 1 million a second on a quiet machine, the first
design's HTTP threads took 1.0 to 1.3 µs an attempt. Not built: a queue for each HTTP thread, which saves a lock and multiplies the
messages; and one message in flight for each shard, which needs no timer but adds a whole commit to the latency.

## Overload

Refusing an item after parsing wastes the parse, and makes the client resend a part. So while a shard that is working has too
much under way, whole requests are refused from their head. A shard that has answered nothing for 2 s is failing instead, and
costs only its own items. That time was 0.5 s at first, and an overloaded three-core cluster passed it, which turned cheap refusals
into parsed ones with long answers.

"Too much" began as 131,072 items. That is right for riding out an election, but seconds of work for a small machine, whose
writes would time out after being paid for. Now the limit shrinks to 400 ms of work once no answer in a whole second was quicker
than that, as CoDel does with packets.

Three nodes on three cores, just warmed up, with the generator's own retries:

| offered | confirmed, whole run | in its last 5 s | CPU an attempt |
|---|---|---|---|
| 420,000/s for 10 s | 326,000/s | 342,000/s | 9.1 µs |
| 840,000/s for 9 s | 328,000/s | 442,000/s | 8.6 µs |

Throughput doesn't fall, and no item was answered `unknown` or `unavailable` at the node whose counters I read. In an earlier run, nearly 99% of
the 429s left within 1 ms of their head. These runs are short, and the compiler was still taking a tenth to a fifth of the cores.

### At full size

The generator keeps what is refused and sends it again, so once its buffer is full it offers little more than is taken.
[A patch](../experiments/open-loop.patch) makes it drop refused requests instead. Those runs can't be checked for exactness, and had no reads.
Three nodes on 10 cores, 20 s after 30 s of warm-up, one run each:

| generator | offered/s | confirmed/s | confirmed p50 / p99, ms | refused p50 / p99, ms | memory |
|---|---|---|---|---|---|
| As shipped, on a build that saturated near 2.3 million | 4.4 million | 2.20 million, exact | the backlog grows | not timed | 14.6 GiB |
| Dropping | 4.6 million | 2.87 million | 375 / 615 | 3 / 85 | 15.0 GiB |
| Dropping, a later build | 6.4 million | 2.91 million | 397 / 995 | 14 / 505 | 15.4 GiB |

A build between the last two held 2.7 million/s on 7.7 cores, which suggests a capacity of about 3.2 million. So twice that keeps about 90%. A refused
request must still be read to keep its connection. By the HTTP threads' CPU, that costs about 25 µs. In the last run the generator used 5 of its 6 cores, and
its own queues are in the times.
