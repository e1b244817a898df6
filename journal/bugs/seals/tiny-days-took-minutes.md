# Tiny days took minutes to seal and verify on a busy machine

**Found by** CI on a slow machine. One test that verifies three exports of about 300 clicks took 1,564 s, and other tests got no seal or no list of conflicts in time.

## Causes

Listing the threads of a test's JVM, with their nice values, showed the first two.

| cause | fix |
|---|---|
| DuckDB 2 starts four I/O threads for each core of the machine, whatever `threads` says: 128 for each database on 32 cores. Its source waits for them in loops of `sched_yield`. That test, with its cluster, opened about 200 databases | `async_threads` is 0 |
| The recount's thread was started by its first task, which a query thread gave it, and so inherited nice 5. [The earlier fix](2027-01-07-seal-on-a-busy-machine.md) was tested from an ordinary thread | It starts with the node |
| Lists of findings were made at nice 10, though a client waits for them | They give way as the recount does, only while cores are spare |
| Statements over a few rows ran on 8 or 16 threads. On a busy machine, one run of that test took 39 s so, and 27 s beside it with one thread | One thread for each 100,000 rows. Indexing or scanning a large old day raises it |
| A pass with no suspects, and steps with no files, ran all their statements | They are skipped |

## Recounts that started again

These were found by reading.

- A node kept a failure for 5 s, and the control shard left a node after *more* than 5 s of failures. The next request started the recount again, and its "running" counted as a success.
  So a recount that always failed after more than two seconds stayed on its node for ever. A node that has lost its work now says so, and is left at once.
- One report that a replica doesn't serve, as when it begins to warm, moved its recount for good. It now has 5 s. A node that was left is still asked, and the first to finish counts.
  A longer patience would have delayed each seal whose node is really dead. The price is that a node which restarts in the middle recounts in vain.
- A refused read of the manifest threw the work away. Between slices the work is now kept, and within one the read is repeated for 20 s.

## Wrong guesses

"The recount was stopped" and "table is missing" in the logs looked like a livelock. Only the closing of a node interrupts a recount. "table" is the working file of the sums by source, which nothing
in a running node deletes before it is stored. Nodes inside a test's JVM leave their recount to run to its next statement, while the test deletes their folder or starts them again, which deletes the working files.
That fits the log, where it follows two such closings, but it was not reproduced. A closed node now logs no failure of its recount.

## Gain

**The collapse was not reproduced.** With one class in a JVM the old code was only somewhat slower, so these causes are likely and not proven. Each pair ran once, side by side on 17 overloaded cores, with only the
first compiler. The figures include the class's cluster.

| test | CPU before, s | after | wall before, s | after |
|---|---|---|---|---|
| `SealAndAuditTest.verifiesTheChainOfExports` | 175 | 130 | 159 | 133 |
| `MendedStateTest` | 62 | 49 | 72 | 53 |
| `CarriedRowsTest.anEarlierExportVouchesForEveryCarriedRow` | 81 | 66 | 81 | 77 |

On four cores they saved 8 to 21% of their CPU, and `BucketTest`'s restore nothing (86 s before, 93 after). In the next run of CI, on another machine than the slow one and with other changes too, the three tests took 36, 18 and 8 s.

## What is left

With the first three fixes, that test's cluster, seals, exports and verifying took 116 s of CPU on a busy machine. DuckDB had 28 s of it, in 7,200 calls. Opening, setting up and closing 203 databases
took 12 s, and no other statement over 0.9 s. Up to the exports, the three nodes' network threads used more than their recounts: 21 s against 12.

Keeping a database for the next user could so save a tenth of the test. It was not built: functions, settings and the spill folder belong to the instance, and would carry over from one check to another.

**Tests.** `DatabaseTest` (threads), `RecountServiceTest` (nice values, warming), `SlowRecountTest`.
