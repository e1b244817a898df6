# The load generator and the client

## The problem

Every speed figure and every "exact" in this project comes from the generator. So it must outrun the cluster (4 million attempts/s),
know the right totals for 2 billion attempts, and never be fooled by the code that it checks. It was written from the API's
description and the rules of counting, and the `loadgen` module depends only on `client`.

## Knowing the right answer

| option | cost | |
|---|---|---|
| Remember every click sent | at least 24 B a click: 48 GB for a full day | not built |
| Keep a ring of recent clicks for retries and verdicts | small, but no retry or void older than the ring, and threads share it | not built |
| Count in the sending threads | a cache miss a click on the timed path, and several processes must merge counts | not built |
| **Derive each attempt from (seed, index), and count afterwards** | no memory per click; a second pass | chosen |

A retry is an index that points back at an earlier one. That makes a 12-hour-old retry as cheap as a new click, and lets any process
send any share of the stream. Requests are taken in order, so a run that is cut short has still sent a prefix, and is still checkable.

Verdicts were the awkward part. If a verdict picks a random earlier click, two may pick the same one, and counting needs a set. If a
click picks a random delay, sending needs a queue. With four fixed delays, the verdicts due now are found by scanning four short
ranges of the past, and neither is needed. The price is that void delays have four values rather than a distribution.

Costs differ by single micros, so an advertiser's total is also a checksum: a lost click can hardly hide behind a doubled one.

## Time

On the real clock the generator doesn't know a click's stamp, so it can't predict billing periods near a cut. It checks advertisers and
windows, which don't depend on stamps. On the manual clock it holds time still while five minutes of traffic are confirmed. Then every
stamp is known, and invoices can be checked to the cent. One-minute steps would look more like life, at five times the pauses.

Freshness could be read off the watermark, but a watermark that lies would then pass. Probe clicks are timed until a dashboard shows
them, and the watermark's lag is reported beside that.

## The client

It uses Netty. `java.net.http` would have made the artifact smaller, but it can't be told to hold a given number of connections, which
the 20,000-connection target needs. It was not measured.

A paused node accepts connections and never answers, and the API allows a write 5 s.

| option | |
|---|---|
| A short request timeout | During an election every node is slow, so all requests would be sent twice just when that hurts. Not built. |
| Hedging slow requests | The same, and it doubles the load under overload. Not built. |
| **Ask a silent node `/health/ready`** | A node that only waits for an election answers; a paused one doesn't. Its requests move after 100 + 300 ms. Chosen. |

`Retry-After` can't say less than a second, which is longer than an election. So the client obeys it after a 429 and ignores it after a 503.

## Measured

On a 32-core AMD EPYC virtual machine with about 15 cores of other work, one run of 10 s each, against a Netty server that only answers:

| load | generator's cores | p50 / p99, ms |
|---|---|---|
| 4 million attempts/s in requests of 100 | 4.25 | 0.5 / 6.7 |
| 100,000 requests/s of one click, 19,000 connections | 4.56 | 0.7 / 21 |

The first try used 20,000 connections. That machine allows a process 20,000 open files, so connections failed, 200,000 requests were
resent, and the CPU figures read zero because `/proc` could not be opened. The command now refuses such a number at the start.

As a cross-check, 1,750,000 attempts went to the Kafka and Flink pipeline. The generator said that they held 1,697,583 distinct
clicks, and Flink counted 1,697,583.

## Limits that were the generator's own

- **The window.** A connection carries one request, so 3,072 connections held 307,000 attempts. At 3 million/s any answer slower than 100 ms
  would have lowered the rate with the servers idle. The default is now 0.3 s of requests where that is more. Against a server that only
  answers, after 25 ms, 3 million/s took 2.6 of the generator's 6 cores.
- **I/O threads.** A request costs the client about 28 µs, half of it in the kernel. At 100,000 requests/s its three I/O threads were nearly
  saturated, and their queues were booked as the cluster's latency: a median of 47 ms, against 15.6 ms with five threads and the same servers.

## A storm of handshakes

In a fault run over TLS, the generator once confirmed 8,000 attempts/s for 45 s while another client saw a healthy cluster. The same
collapse was later seen twice with no fault at all, on cold nodes. Each waiting request opened a connection of its own, so one slow moment
began 3,000 handshakes. Those ran on the threads that carry requests, at both ends, which made the next requests wait and time out too.

Both ends changed. The client opens at most two connections at a time in each pool. That doesn't help a node whose many clients all move to
it at once, so nodes now run handshakes on a pool, with a bounded queue. One cold gateway at 83,000 attempts/s met 4,000 new connections:

| handshakes run on | the other requests' p50 / p99 | the new connections |
|---|---|---|
| the network threads | 4,817 / 9,585 ms | all open after 10.7 s |
| a pool of two threads | 14 / 52 ms | 2,476 open after 9.7 s; 1,524 closed at once, to try again |
