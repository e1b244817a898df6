# The JVM's options

**Problem.** A cold node was slow for about 45 s, which spoiled restarts, growth and benchmarks. And the collector paused for up to
69 ms, against a confirmation p99 of 25 ms. `NodeJvm` has the options that came of this. Each figure is one run of three nodes on 10
cores, at 250,000 attempts a second unless it says otherwise. The code changed between the tables, so compare only within one.

## Warming up

CPU time by thread showed the optimizing compiler, C2, taking 2 to 4.6 cores for the first 25 s. We had expected a few loops to be
compiled again and again. Flight Recorder showed 3,300 compilations a node instead, the longest 0.7 s, and mostly of plumbing: Netty,
Jackson, Ratis, and the JDK's own linking of lambdas. A minute in, four fifths of the work was still first compilations, of methods
that run once a message and take that long to count as hot.

These runs start at the full rate, with no ramp, on a busy machine. CPU time is more to be trusted in them than latency.

| option | C2 in the first minute | p99 in seconds 5 to 10 | |
|---|---|---|---|
| As in 0.1.0 | 93 s | 1,504 ms | |
| Less inlining (`InlineSmallCode=1000`, `FreqInlineSize=120`, `MaxInlineLevel=9`), with Shenandoah | 51 s | | See below |
| **Java 25's ahead-of-time cache, with method profiles**, recorded under this very load | 55 s | 136 ms | |
| The same, recorded in a 25 s rehearsal with TLS, and with a pre-touched heap | 48 s | 36 ms | chosen |

Less inlining costs for ever what it saves once. At 1.3 million a second, `InlineSmallCode=1000` alone took the HTTP, click and
background threads from 3.58 to 3.89 cores, and C2 from 0.61 to 0.38.

The rehearsal at first left out the methods that run once a message. With an eighth of the usual thresholds in the recording JVM,
C2's work in the last 30 s of the first minute fell from about 0.25 to 0.14 core (both runs with `InlineSmallCode=1000`). Nodes keep the
usual thresholds. The cache holds no machine code, so a primed node still compiles for about 10 s, and a little for minutes.

### Who makes the cache

| option | why not |
|---|---|
| The build | The cache fits one build of the JDK only, and every rebuild in a checkout would take a minute more |
| Each node, from its own first run | It would help every restart but those that matter: after an upgrade, and a new node's first |
| **A command, `prime`, once for each installation** | One more step in the guide. Without it nodes work as before |

A cache that outlived its jars would run old code, so its name is a hash of the JVM's version and the jars' sizes and times. We
overwrote 3 MB of one, and the node crashed as it started. With `VerifySharedSpaces` it says so and starts cold.

## The collector

The long pauses were not the collector's doing. Its threads spent 0.16 of their 0.22 core in the kernel, touching pages of the heap for
the first time. Deployed nodes already took their heaps at the start, but those of `bench` did not. An earlier trial had found no gain
from that; its runs were too noisy. The first pauses, of 30 to 75 ms, were for class metadata, which `MetaspaceSize` ends.

| pre-touched unless said | CPU, µs | p99, ms | the collector |
|---|---|---|---|
| G1, not pre-touched, and profiled meanwhile | 15.4 | | 0.22 core |
| **G1** | 11.7 | 25 | 0.03 core; most pauses 4 to 10 ms, the longest 27 |
| Generational ZGC | 13.7 | 42 | 0.01 core |

Later, with 5,000 reads and 50,000 verdicts a second as well:

| | CPU, µs | p99, ms | pauses: number, median, longest |
|---|---|---|---|
| **G1** | 15.0 | 48 | 47, 6.9 ms, 39 ms |
| Generational Shenandoah | 17.8 | 82 | 108, 0.2 ms, 30 ms |
| G1 with a young generation of 256 MB and three threads | 15.2 | 52 | 200, 3.8 ms, 134 ms |

The concurrent collectors pause less, but made the other threads dearer, and the tail is not made of pauses. A young generation small
enough for the processor's cache would be collected several times a second, and the time of a pause depends on what survives.

Why the young generation is capped at a fifth of the heap is told [with the click path](leader-decides.md).

## Threads

At 1.5 million a second we gave the background and compiler threads a nice value of 15 in every other 20 s of one run. The p99 of each
5 s was 37 to 161 ms with it, and 34 to 119 ms without. Dropped. The pools' sizes already follow the cores that the process may use.

In three idle nodes the JVM's own threads, nearly all of it the compiler, took 0.06 core a minute after the start, primed or not.
