# Refused batches stay away longer

**Problem.** Offered 7 million attempts a second, three nodes confirmed 63% of their top rate. The target is 90%. **It is still missed:** the build that we kept has 68 to 77%.

## Where the time went

We had [suspected voids that wait](why-not-four-million.md#under-overload). They do cost the replicas time. But in two of three such runs, a node let only 600 to 1,100 a second through, so their pacing mostly works.

The refusals were the larger cost. A batch must be read to be refused, and each came back after a second. So the network threads took 1.2 to 1.4 µs for each confirmed attempt, against 0.7 without refusals.

| option | |
|---|---|
| Don't read a refused connection for a while | Senders open more connections, and refusals would no longer come at once. Not built |
| Let the Java client back off as a whole | It helps no other sender. Not built |
| **A `Retry-After` that grows with a loop's refusals** | Chosen. Past 1,000 a second it is spread evenly over up to 9 s. The end of a great backlog comes up to 8 s later |

## Measured

Three primed nodes had ten cores of a quiet 32-core AMD EPYC virtual machine, and the generator sixteen. All runs were exact.

`journal/experiments/thread_cpu.py PORT 0-9 10-25 FIRST_RATE --then 7000000 --buffer 700 --warm-up 10s`

First, 4895d3e2 alternated with the change. The nodes had taken about 2 million/s for a minute.

| offered 7 million/s | before | after |
|---|---|---|
| Confirmed, million/s | 1.13, 2.18, 1.93 | 2.76, 2.49, 2.62 |
| Refused, million/s | 1.33, 2.42, 2.79 | 0.99, 1.07, 1.11 |
| CPU, µs an attempt | 4.61, 4.23, 4.47 | 3.25, 3.61, 3.38 |
| Cores used | 5.2, 9.2, 8.6 | 9.0, 9.0, 8.9 |
| p99 of a refusal, ms | 1,880, 442, 152 | 247, 265, 226 |

**That is not this change's gain alone.** The second build also read [heartbeats on the node's loop](idle-nodes.md), and had [a patch](../experiments/reads-timed-aside.patch) that times a lookup's reads without the wait
for the loop. We left that patch out, since a simulated read takes no time, and the simulation would then seldom read aside. It has not been timed by itself.

Then the build that we kept, close to 184529b7, ran on another machine. The first rate had 24 s of warm-up.

| on the same nodes, in turn | offered 4.2 million/s | 7 million/s |
|---|---|---|
| Confirmed, million/s | 2.59, 2.50, 2.87 | 1.80, 1.70, 2.22 |
| CPU, µs an attempt | 3.68, 3.84, 3.33 | 3.74, 4.03, 4.01 |
| Cores used | 9.5, 9.6, 9.6 | 6.7, 6.9, 8.9 |
| p99 of a refusal, ms | 117, 123, 164 | 89, 807, 664 |

## What is left

In two of those runs three cores were idle, so CPU was not the limit. We did not trace what was. The suspects are [the disk's moving limit](what-makes-the-tail.md#the-causes), the missing patch, and waits that are
now too long. One run before the change had idle cores too. Answers that refuse only some items still say 1 s, and their retries are smaller requests.
