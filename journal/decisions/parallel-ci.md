# CI in ten minutes

Its times, and the fixed number of system tests, are superseded by [CI on a slow machine](ci-on-a-slow-machine.md).

## The problem

`.ci/run` took 32 minutes on 32 cores. Maven starts a module only after the tests of those that it depends on. So the system tests waited for
the whole simulation, of which they need only a jar, and everything waited for the lint. The simulation ran its classes in turn.

## The options

| option | verdict |
|---|---|
| More threads for one `mvn verify` | The modules form a chain |
| A Maven extension that packages before it tests | One command, but every build would rest on it. Not tried |
| Install the jars, and test each module alone | Checkouts share the local repository, and would test each other's jars |
| **Build once, then `mvn verify` for each suite, with the lint on a copy** | Plain Maven. A bare `mvn verify` still does it all in turn |

The simulation must not starve real nodes. Fixed sets of cores would need tuning whenever a suite grows, and stand idle when one ends.
So it runs under Linux's idle policy. Its classes' times in the report are therefore mostly waiting.

Three jobs that each skip tests could leave one out unnoticed, so the report fails if any `*Test.java` left no result.

## The runs

All are on 32 cores of an AMD EPYC, once each. The first two shared the machine with other builds, at a lower priority. The tests grew between them.

| job | first | second | nearly quiet | CPU time of that |
|---|---|---|---|---|
| build | 9 s, warm | 21 s | 21 s | 42 s |
| lint | 638 s | 592 s | 334 s | 305 s |
| unit | 483 s | 788 s | 448 s | 1,412 s |
| system | 591 s | 790 s | 528 s | 10,627 s |
| simulation | 780 s | 957 s | 571 s | 3,366 s |
| **whole** | 790 s | 979 s | **594 s** | 15,760 s |
| tests | 2,852 | 2,981 | 3,062 | |

No test timed out in any, at load averages of up to 200. Two tests failed in the second run and one in the third, none for its timing.

The CPU time allows no less than 493 s, so better scheduling can gain a sixth at most. Twelve minutes leave room for about a fifth more work.
The changes were not timed one by one.

## Wrong guesses

- **The simulation would cost the most.** Real nodes cost three times as much. A third of that is nodes outside the fault tests, which live
  for seconds and run the optimising compiler. Look there first, but those tests would then no longer run the JVM that users do.
- **The lint can be idle too.** It is a chain of single compilers, and it ended after the system tests. It now has the normal priority.
- **One pool spreads the simulation.** `PlantedBugTest` tried one bug's 512 seeds on one thread, and ran on alone for minutes.
  It now tries eight at once. That bug, `READS_SKIP_THE_BARRIER`, was first caught at seeds 511 and 354 of 1,000, so a change may well make it slip through.

## The fast tests

The unit suite takes 24 minutes of CPU time. Without eleven slow classes it still took 9. Leaving out sixteen more, and the optimising compiler,
leaves 1,430 tests. They took 115 s on four cores, with 219 s of CPU time, once compiled.

## Two cores

The whole was not run there. Half of 15,760 s is 2.2 hours, and system tests add waits when they run singly.
