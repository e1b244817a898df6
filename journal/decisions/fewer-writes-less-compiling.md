# Fewer writes to peers, and less compiling

**Problem.** Saturated, three nodes take 2.7 µs an attempt, and the target is 1.8. [The last profile](where-the-cpu-goes.md) pointed at the peers' sockets, HTTP,
verdicts, copies and the compilers. **No change here lowered a cluster's CPU measurably.** What we gained is a truer account of those rows.

All runs were of three primed nodes on an AMD EPYC virtual machine, which other work shared. Equal runs differed by 10% or more.

## The compilers are a cost of starting, and of overload

A node's log of compilations, on six cores, with a ramp of 40 s to 1 million attempts/s that began at about second 8:

| the node's age, s | methods optimized | their wall time, s | of that, for a second time |
|---|---|---|---|
| Up to 15 | 1,923 | 13.9 | 0.8 |
| 15 to 35 | 1,179 | 20.9 | 2.2 |
| 35 to 50 | 246 | 2.8 | 0.8 |
| 50 to 65 | 145 | 0.7 | 0.2 |

We had expected methods that are thrown away and compiled again for ever. There are none: a node had about 340 deoptimizations, and few after second 50. Three nodes
have about 42 s of optimizing to do. With time to spare they are nearly done in 35 s, and the compilers then took 167 ns an attempt, still falling.

Without time to spare, that work grows and is spread over minutes. Four cores that were overloaded from the start had given it 63 s by second 50, and still 30% of their time.
So a saturated benchmark's first minute mostly shows how far the compiler got, and so does a node that restarts at a peak.

The longest compilations, up to 0.9 s, are of code that runs once an entry, with collections and futures inlined. We tried to limit inlining there alone. Each row is one pair of
clusters that ran side by side for a minute. Figures are seconds of CPU.

| directives | the optimizer: without, with | the serving and background threads: without, with |
|---|---|---|
| Libraries are not inlined into our code, and code for starting is not optimized; 400,000/s on four cores | 82, 69 | 110, 113 |
| The same, with the cores swapped | 85, 66 | 115, 115 |
| The same at 700,000/s; both fell far behind | 71, 63 | Not comparable |
| That again | 84, 76 | Not comparable |
| Much the same, and code that runs once an entry is not optimized at all; 700,000/s | 91, 65 | 187, 184 |

A limit of 8,000 nodes on each compilation outside the rows' packages took the optimizer to 30 s, and the other threads from 165 to 236 s, beside a cluster like the first row's.

**None was kept.** The first saves 16 s once. These runs can't rule out that it costs 1 or 2% for ever, which would be more within a quarter of an hour. An hour on a quiet machine
would decide. [The patch](../experiments/compiler-directives.patch) has `prime` write the directives beside its cache.

## What changed

| change | evidence |
|---|---|
| On a busy connection a probe's answer waits up to 50 ms to share a write. A turn's frames leave in writes of up to 512 KiB, not 128 | No gain shown; see below |
| The lane of copies has a loop of its own | It took 205 of the 1,216 ns of the peers' threads off the node's loop |
| A merge of verdicts copies each one as it lies | Writing and merging runs took 27 ns outside the kernel, against 32. With the kernel, 40 both times |
| The client keeps a request's head and a connection's timer, and knows the usual answer by its bytes | With one click a request, those steps took 1.6 µs of each offered request, against 4.2 |

Each is one pair of runs, an hour apart, with other changes between them. The first three were at 1 million/s with TLS, and were not timed apart. The peers' threads took 11% more afterwards, and the HTTP,
replicas' and logs' threads 9 to 16% more. Writing frames took 126 ns in the kernel, against 143.

A connection's `Hello` doesn't name its lane, and 0.3.0 would refuse one that did. So the callee moves a connection to the bulk loop when its first request is of that lane. One that begins with a probe stays where it is.

**That move was at first wrong.** Without TLS the connection went on reading into its old loop's buffer, so two threads shared one. The frames' checksums caught it, and a run of twelve nodes dropped about 40 connections.
Our own test had traffic on one loop only, and our benchmark had TLS. A read now asks for its present loop's buffer.

TLS itself took 303 ns an attempt, of which the cipher was 120 and copies 60. So a native library could gain about 5%, and none was tried.

## What was not built

**An entry that goes to sockets and disk as it is.** At 1.4 million/s the serving threads took 2,222 ns. All their copies of arrays were 45 ns, and all their checksums 41. Decoding CBOR was 27, none of it for clicks or entries. The
kernel took 743, and about 290 of that switched or woke threads. Counted buffers would thus gain about 2% of the whole. Fewer rounds and larger requests would gain more: one answer's write takes 13 µs, or 129 ns a click.

**Verdicts as packed rows.** Their strings and codecs were about 30 ns. Most of the rest finds clicks and histories, which packed rows would still have to do.

**Copies that pass no heap.** Reading and writing chunks took 49 ns, much of it in the kernel.

**Refusals at once.** Four cores that were offered 2.6 million/s confirmed 0.75 million, and refusals had a median of 0.8 s, as taken requests did. So both probably wait before they are read. Each node's one network
thread got only a quarter of a core, and the optimizer 0.4.

**300,000 single clicks a second.** On 19,000 connections the network threads take about 29 µs a request, 60% of it in the kernel, and the answer's write alone 45%. So that rate needs nearly nine such cores for those
threads. Offered 100,000/s, six cores confirmed 75,000 before these changes and 94,000 after, in one run each; the second still had the shared buffer. The generator took 47 and 36 µs a request, and was near the limit of its four cores.
