# CI on a slow machine

## The problem

[CI](parallel-ci.md) ran sixteen system tests at a time on 32 cores. As the suites grew, runs had three or four timeouts, each time in other tests, and each of those
passed alone. A slower machine then took 3,547 s and failed 14 tests.

## What was measured

- One fault test alone uses four cores: one for each node, and one for its clients. Sixteen ask for twice the machine, beside the unit suite and the lint.
- The overload feeds itself. A cluster costs CPU for as long as it lives, and its clients go on making data that must later be sealed and checked. With 250 threads
  runnable, the one that a test waits for, such as a JVM's start, gets an eighth of a core. A test of 81 s took 278.
- Each DuckDB started 128 threads of its own, and recounts inherited a nice value. Those were faults of the product, and are fixed there.
- Nodes outside the fault tests spent 1,563 of 4,192 CPU seconds in the optimizing compiler, and most lived for a minute or two.

## The options

| option | result | kept |
|---|---|---|
| Longer limits in the tests | It hides real stalls, and the overload would still grow | no |
| A smaller fixed number at a time | Right for one machine only. Not run | no |
| Start a test when `/proc/stat` shows idle cores | The simulation fills them at the idle priority. Not run | no |
| Start a test when four spinning threads get 70% of four cores for 100 ms | No timeout in 40 classes and scenarios on eight busy cores, nor any from load in a whole run. But a probe that is repeated finds a lull: a thread got 55% of a core on average | no |
| **The mean of five probes must be 75%** (`WaitsForCores`) | A thread got 90% of a core. The system suite took 927 s and 14,600 s of CPU, against 1,042 and 20,300 with one probe, in one run each. All 4,303 tests passed | yes |
| An archive of the nodes' classes (`QuickStart`) | A start took 3.6 and 4.2 s of CPU, against 6.3 to 6.5. Making it takes about 20 s | yes |
| No optimizing compiler for short-lived nodes | Not timed alone. The tests of the release, `bench`, `demo` and `local up` still run the JVM that users do | yes |
| No huge pages for those nodes | No gain | no |

No fault test's limits, workload or seed changed. On one machine, the system suite had finished 25 of its classes after 1,080 s, with three timeouts, and was stopped.
With the single probe and that day's changes to the product, all of it took 1,042 s. The host was busier during the first run, so the two are not a fair pair.

## Wrong guesses

- **The host's stolen CPU time was the cause.** It only brought on sooner what the schedule had made certain.
- **Idle nodes would have one large cost.** Their profile is flat.

## Twelve minutes

That is missed. A whole run took 1,177 s, and 24,100 s of CPU: 14,600 in the system suite, 6,900 in the simulation and 2,000 in the unit suite. On 32 cores that allows no
less than 12.5 minutes, with no core left spare. The profiles of the nodes and [the simulation](cheaper-simulation.md) are flat. What is left is fewer seeds or more machines.

## A host that steals

Later, CI took 3,057 and 3,315 s, where a run before had taken 678. Five tests were reported with over 1,800 s each. They take a few minutes: a test's time includes its wait for cores, so the gate had hardly opened for half an hour.
Those runs recorded no stolen time, so the host is only a suspect. Each run now prints that time, and each test its wait.

If a host takes over a quarter of every core, no probe passes, whatever the tests do. They would then run in turn, which needs about 10,000 s: a run with 4 to 5 at a time took 2,295.
So the gate now always admits one test for every eight cores. On 32 those use half of the cores, and take them from the simulation. By that sum the suite then needs about 2,600 s, and more as each test slows down. No run on such a host has tested it.

That run of 2,295 s was from before the change, and shared its 32 cores with other work, at load averages of 120 to 200. All of CI took 2,661 s, and its 6,587 tests passed. Its CPU time allows no less than 17 minutes.
With the floor, and little beside it, the system suite took 1,006 s and all of CI 1,308. The floor also let [two copies of a fixture](../bugs/tests/2027-01-10-two-copies-of-a-fixture.md) start in the same instant, which failed one test.

| job | CPU, s |
|---|---|
| system | 17,700 |
| simulation | 10,300 |
| unit | 2,200 |
| the README's fast tests | 1,150 |
| lint | 460 |

**No CPU time was saved.** A new profile of the simulation's `SampleTest` (13,500 samples) was flat again: encoding and decoding messages took 16%, and no other method of ours over 1.5%.
In two fault tests the tests' own JVM used 0.9 of four cores, for the clients, the proxies and the checks. The nodes used the rest, under a workload that must not shrink.
