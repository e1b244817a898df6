# What makes the tail near saturation

**Problem.** At 2.8 million attempts a second on ten cores, the p99 [had climbed](loops-are-locks.md#what-is-left) to between 130 and 1,750 ms at about 100 million ids. We
suspected lookups of old ids, the id table's growth, ledger merges and markings. **It is not the number of ids.** We found four other causes, and have
dealt with only the first, which lay in the benchmark. The nodes are no faster for it.

## How it was traced

We extended [the stages' timers](../experiments/stage-times.patch) to the generator, and put them on one clock with each JVM's safepoints, each thread's wait for a core, and
the disk's counters. Three primed nodes had ten cores of a quiet 32-core AMD EPYC virtual machine, and the generator eight. Each letter below is a fresh machine, with its runs
in order. Each row is one run with its own seed, timed for 20 to 28 s. All were exact.

`clickledger bench --cores 0-9 --generator-cores 10-17 --uneven --warm-up 40s --rate R`

| | million/s | generator's heap | nodes' option | p50 / p99, ms | CPU, µs | what the trace shows |
|---|---|---|---|---|---|---|
| A | 2.8 | Growing | | 24 / 161 | 3.00 | The kernel takes 3.0 cores |
| A | 2.8 | Growing | | 20 / 78 | 2.66 | Syncs slow down at the end |
| A | 2.8 | Growing | `MaxTenuringThreshold=0` | 24 / 85 | 2.95 | Twice the pauses |
| B | 2.9 | Growing | | 471 / 3,052 | 3.18 | The generator pauses for up to 645 ms |
| B | 2.9 | Fixed, 6 GB | | 22 / **47** | 2.78 | |
| B | 2.9 | ZGC, 6 GB; four senders | | 20 / **39** | 2.59 | |
| B | 2.9 | Growing | | 20 / **42** | 2.68 | |
| B | 3.2 | Fixed, 6 GB; four senders | | fell behind | 3.30 | The disk slows down |
| C | 2.9 | Fixed, 3.8 GB | Marking from 60% | 39 / 280 | 3.25 | The kernel takes 2.8 cores |
| C | 3.3 | The same | The same | 35 / 125 | 2.78 | About 0.8 core is idle |

## The causes

**1. The generator's pauses fed on themselves.** A pause leaves a backlog of requests, which the next collection must copy. In B's first run, pauses in a row took 24, 39, 96, 139, 238, 331,
413, 548 and 644 ms, and the bursts after them overloaded the nodes. With a heap of 6 GB that was touched at the start, the longest was 67 ms, even with seconds of backlog.
So `bench` now starts with 5% of the machine's memory, touched, and doesn't resize its young generation. ZGC did as well, but we did not try it on small machines. With 3% and no huge pages,
one run still had a pause of 1,269 ms after a long backlog.

**2. The kernel's share changes.** It took 2.4 to 3.1 cores in each machine's first run, and about 2.0 in later ones. In C's later runs it rose again, from 2.1 to 2.9 and from 1.6 to 2.9 cores, once a
run had written about as much as any before it. The likely reason is that the host backs a virtual machine's memory only at its first use, and the page cache grows by each file that we write.
That would look just like a cost of many ids. We did not prove it.

**3. The disk has a limit, which moves.** The three nodes write 235 bytes an attempt: 750 MB/s at 3.2 million/s, and 940 at four. In B's last run the disk fell to about 450 MB/s within ten seconds. The median
sync went from 1 to 30 ms while two cores were idle.

**4. A pause can wait long for its last thread.** When the cores fill suddenly, reaching a safepoint took up to 164 ms, and once 494. Usually it takes at most 12. We suspect a background thread that
[gives way](2027-01-06-giving-way.md), and is brought back only after two seconds. We did not identify the thread.

Otherwise the p99 follows the idle time. It was mostly within 50 ms while 1.5 cores were idle, and never with under one. At 2.7 µs that allows about 3.1 million/s.

## The wrong guesses

| suspect | in runs that kept up |
|---|---|
| Lookups that wait aside | About 4 of 900 messages a second, for 2 ms on average. They grow once cores are short, so they are an effect |
| One entry in flight | A commit's p50 / p99 is 4 / 11 ms, on a beat of 10 |
| Rolls and the id table | At most 2 ms on the loop |
| Markings | None. The two runs that fell behind had about 30 each |

## Many ids, a kill and a seal

One run each on machine C, with its options above. Both were exact.

At 2.5 million/s, the p99 of each ten seconds up to 300 million ids was 40, 35, 29, 31, 37, 55, 42, 39, 36 and 34 ms. Then a node was killed. The p99 of each two seconds was
348, 394, 52, 61, 34 and 46 ms. **Its return was worse than its death:** as it started on the same cores, a safepoint took 513 ms, and the p99 reached 2.2 s. The run's longest gap, 1,269 ms, equals the
generator's pause. The node was ready after 17 s.

At 250,000/s a day of about 8 million attempts sealed in 9.1 s. The run's p99 was 18 ms. That of each three seconds was **97** about the cut, and then 18, 16, 17 and 23. The 97 was not traced.

## Tried and left out

Both are in [one patch](../experiments/short-roll-and-late-marking.patch).

- **Marking from 60% of the heap, not 45%.** C's runs with no fault had no markings, but none had a deep backlog either. So no gain is shown.
- **A roll writes only the oldest late locator.** With the disk slow, one roll held its loop for 1.1 s to bring the whole id table up to date. The patch does one segment at a time, but fails
  the test of the table's size. We did not find out why.

## What is left

Four million a second need about 2.1 µs an attempt, and a disk that keeps up 940 MB/s. Worth trying first: drop old files from the page cache, which would test the second cause; and end
giving way as soon as a safepoint waits, which needs a thread outside the JVM's control.
