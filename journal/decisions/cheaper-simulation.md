# Cheaper simulation and unit tests

## The problem

The simulation's CPU time had grown from 3,400 s to 6,200, and the unit suite's from 1,400 to 2,100. The aim was to halve both, with the same tests, seeds,
schedules and checks. **That was missed.** Samples of the simulation cost about a quarter less, and samples of the unit tests about 30% less.
But in the next CI run the whole simulation took 9,640 s, and the unit suite 2,320.

No whole run from before the changes ended on that machine. One of the simulation was stopped after 10,080 s, so the 6,200 s are no baseline for it, and its gain is unknown.
Between two CI runs there, the tests of `storage` fell from 702 s to 474, and those of `cluster` from 373 to 188. Those of `recount` took about 620 s in both.

## Where the time goes

async-profiler sampled most of the simulation, 9,900 s of CPU time on an overloaded machine. The run was ended before `BucketBackupTest` and `PlantedBugTest` had finished.

| class | share |
|---|---|
| `ConsensusSimulationTest` | 17% |
| `CrashAtEveryStepTest` | 16% |
| `SimulationTest` | 15% |
| `RestoreTest` | 9% |
| `ForkTest` | 7% |
| `PlantedBugTest` | 6% |
| The optimising compiler, and the collector | 5% and 4% |

By method the profile is flat. In the run's first half, Jackson took 15%, the hosts' periodic checks 6%, the queue of events 3%, stack traces 3%,
and one regular expression 2%. A schedule has about 175,000 events. In four schedules, the [probes between nodes](slow-nodes.md) were 53% of the messages and
about 45% of the events. They are new since the 3,400 s.

## The JVM's options

Each figure is one run's CPU time on a quiet AMD EPYC, beside other runs on other cores.
The simulation is 400 schedules of `SimulationTest` on eight cores, with the parallel collector. A run was ended after 90 s.

| options | CPU, s | wall, s |
|---|---|---|
| None | 624 | 81 |
| Huge pages, and a fixed heap with 5 GB of young generation | 587 | 78 |
| Huge pages, and compact object headers | 624 | 82 |
| Huge pages, and twelve compiler threads | 590 | 77 |
| Huge pages, and only the optimising compiler | 547 | 71 |
| Huge pages, and only the quick compiler | over 685 | over 90 |
| Less inlining: `FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9` | 584 | 90, on a disturbed host |
| That, and huge pages | 521 | 71 |
| **Still less inlining (50, 500 and 6), and huge pages** | **492** | **64** |

A whole suite spends a smaller share on compiling than this sample does, so it will gain less.

The unit tests ran on four cores. In CI the optimising compiler had taken 300 of the 700 s of `storage`, and 185 of the 370 s of `cluster`, since each of four JVMs
compiles the same code. Each cell has CPU and wall seconds.

| options | 78 tests of click shards | 73 of the ledger, archive and ids | 472 of logs and disks |
|---|---|---|---|
| None | 78, 37 | 106, 55 | 72, 43 |
| Only the quick compiler | 94, 89 | 92, 86 | 65, 49 |
| Optimising 20 times later | 61, 46 | 81, 59 | 71, 45 |
| Parallel collector and huge pages | 74, 34 | 93, 47 | 74, 42 |
| Less inlining | 59, 37 | 76, 51 | 62, 44 |
| Still less inlining, parallel collector and huge pages | 51, 36 | 71, 51 | 52, 42 |

All test JVMs now have the lowest of these limits on inlining, as `test.compiler` in `pom.xml`. The unit tests keep their collector.

## The code

| change | share of the profile that it aims at |
|---|---|
| `Agenda` has a slot for each millisecond, in place of a heap of events | 3% |
| `Futures.whenDone` and the simulated network end a chain with `handle`. `whenComplete` wraps each failure, with a stack trace | 2% |
| `SimulatedDisk.paths` compiles its pattern once, and not for each file | 2% |
| `Cbor` keeps each class's reader and format | 2% |
| `PlantedBugTest` tries no seeds ahead among the first eight. Twelve of its 13 bugs fall to those | About 80 schedules |

They were not timed one by one. Together, 120 schedules took 389 s in place of 407, once, side by side on a busy machine.

To show that the schedules stayed the same, a patched scheduler recorded each run's number of events, a hash of their times, and its next random number.
Of 819 such records, 769 were also in the profiled run. The other 50 have seeds of the two tests that it had not finished.

## What was not done

- **Fewer probes in the simulation.** It is the largest gain left, but it would no longer run the product's timing, and every seed would take another course.
- **Passing messages without encoding them** would save 14%, and drop the check that each survives the wire.
- **A codec of our own** might save a tenth. It would put every stored format at risk.

## Wrong guesses

- **Large buffers for tiny nodes.** Neither allocating nor zeroing them shows in the profile, nor does logging.
- **The tests that CI names as the slowest are long threads.** Most wait in the shared pool: `NinetyDaysTest` needs 32 s of CPU time. The longest outside that pool is
  `ForkTest`'s machine that starts too often for its marks, with 150 s, since each start reads the records of all earlier ones. `PlantedBugTest` needs 314 seeds
  for one bug, eight at a time. These two classes now start first, which was not timed.
