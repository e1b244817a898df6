# Tests that a newcomer can run, and that don't fail by chance

The README's test command was `mvn verify`: 393 CPU minutes, so over three hours on two cores. And a review of the journal and the commits, made by a model, counted nineteen
chance failures of tests. Ten had three roots: ports that were checked and bound later (4), a stop that returned before its work had ended (4), and one random stream for the whole simulation (2).

## The README's command

It is now `mvn test -Dquick -Pfast -T2`: the unit tests that are not tagged `slow`, four seeds of each kind of schedule, and the demo's cluster, which loses a node and seals.

| option | why not |
|---|---|
| Make plain `mvn verify` short | The release steps and each suite's profile rely on it, and a newcomer would pay for the lint |
| Lower `simulation.schedules` | Many tests also demand that some seed reached a rare case, which a few seeds don't. `SampleTest` demands only the invariants |
| Leave out slow simulation classes by a tag | Each new class would join the command unasked. In the two slow suites a test must ask to be `fast` |

From a fresh clone on two cores of a busy machine, with Maven's downloads at hand, it took 8 min 26 s, and 14 CPU minutes, in one run. Of that, the seeds took 122 s and the demo 76 s.
An earlier run had taken 7 min 12 s by the end of `server`, where a test failed. So the unit test classes that had grown to 17 to 76 s are now tagged `slow`, the last two after the timed run.

`.ci/run` calls the command in a copy of the sources, and runs all suites beside it. So the fast tests run twice, and a class that the suites leave out still shows as not run.
At first the suites waited for the command. That cost 8 minutes on 32 busy cores, since it builds only two modules at a time.

## Ports

`Ports` reserved a block against other tests, looked whether its ports were free, and left them so until a node bound them. `PortBlock` binds each port when it is chosen, without listening, and keeps it so until the test ends.
That bind is the only check. The system gives a bound port to no outgoing connection and to no request for port 0, whatever its range for those is.

| option | why not |
|---|---|
| A loopback address for each test | `local up`, `restore`, `demo` and `bench` would each need an option that only tests use. The older releases that the upgrade tests start have none, so the blocks would stay beside it |
| Port 0 | A node finds its peer port 50 above its HTTP port, and a local cluster its next node one above. Single ports, as in `HeldPorts`, do come from port 0 |

The blocks lie between 2100 and 7399. Four interleave in each hundred, which gives 210. The fixtures' address books have five digits for a port, so those are now written with a leading zero.

**What remains.** A foreign program that asks for one of these very ports with `SO_REUSEADDR` still gets it while the node is down.

## The end of a node

`Node.close()` only signalled its recounts, backups and pools, and gave up the folders' locks while those could still write. A process's exit hid that, but tests that restart a node in their own JVM met it, and joined threads by name.

Now `stop()` gives a future of the last thread's end, the locks are held until then, and `close()` waits for it. After two minutes it throws, and names the parts that go on, which fails the test. A node's process calls only `stop()`, so it exits as quickly as before.

| option | why not |
|---|---|
| Each part waits for its own threads | A bucket or disk that hangs would keep the later parts from stopping, the replicas among them |
| A thread group for each node | A thread inherits the group of whoever starts it. The threads that libraries keep for the whole JVM would join the first node's, and carry it to other nodes' pools |
| Pass the node's `NodeThreads` to every constructor | It changes some twenty signatures, down to single routes. A scoped value during the start does the same, and `LayeringTest` finds a class that keeps its pool to itself |

A stopped node drops its timers, so a thread that waits for a call could wait for ever. Those waits now end at an interrupt (`Waits`).

## Random streams

Each link, loop, disk, client and choice of faults draws from its own stream, which follows from the seed and its name (`Dice`). A change in one part still alters what the others meet, but no longer which faults a seed has, or what its clients send.

**A wrong guess.** At first each node's `log.keep` had its own stream too. Ten tests of `AbsentFilesTest` failed, and one of `ForkTest` had not ended after 16 minutes. Seed 1 had given all nodes 8 KiB, and now gave two of them 1 GiB, so a replica caught up from the log
where the tests expected a copy. Other scripted tests would have passed without reaching their case. So a cluster's settings and first disks are still drawn as before, and those tests are unchanged.

The new courses found [one bug](../bugs/replicas/2027-01-10-one-computation-counted-as-two.md), and one test that assumed an order. `InheritedFilesTest` put a lost file back, waited until the child shard had it,
and had the parent audited 5 s later. But a replica asks for a lost file every 10 s. The test now demands that each of the parent's has it within 11 s, and then audits as before.

`WrongDecisionTest` then failed after an unrelated change, since none of three seeds told of a mend for one planted fault. In those seeds the plant had made nothing wrong: its four strikes met rejected rows, or claimed
a segment that did not exist, which a replica ignores. Seven of 24 seeds of that fault tell of no mend, so three seeds fail about one reshuffle in forty. It now runs ten seeds of each fault, the old three among them.

**A cost that is still open.** Seven seeds in `WrongStateTest` and `ConsensusSimulationTest` were pinned because they once reached a bug. With the new streams they probably reach it no more; that was not checked.
No new seeds were sought, since those took thousands of runs each to find, and the next reshuffle would undo them. Five have a scripted case:

| seed | scripted in |
|---|---|
| 5,007,178 and 5,019,039 | `AbsentFilesTest.aCopyWaitsForAVoterThoughNoReplicaInReachRuns` |
| 77,020,276 | `AbsentFilesTest.aCopyWaitsForAVoterThatHasYetToWriteTheFile` |
| 40,093 | `DecisionChecksTest`, written for this |
| 88,000,030 | `UnconfirmedValueTest.aReplicaReplacesAFileOfItsStoredCheckpointOnlyWithTheSameBytes` |
| 88,000,095 and 88,000,117 | None was found. Their causes were only guessed |
