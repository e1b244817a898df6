# The independent check of the fixes to time, searches and offloading

A model that wrote none of the fixes made it on 2027-01-10, on the unchanged programs of 0.4.1 and 0.4.0. All ran on loopback, on three cores of a busy machine, with MinIO and libfaketime.

## Finds

1. [A former leader still pulls the time past a backlog that comes every 50 s](../bugs/replicas/2027-01-10-former-leader-still-pulls.md), in one try.
2. [After a spell on 0.4.0, a restore leaves out files that no bucket has](../bugs/upgrades/2027-01-10-way-back-forgets-lost-files.md), in two runs of two, and not without its trigger.

## What held

Each ran once.

- The four scripts of K108 to K110.
- After a stop of 30 days, an ordered backlog on four nodes lost none of 104,000 clicks. Two nodes were paused for 100 s, twice, while the backlog held the time.
- 1,202 ids had a waiting void, and two of them had 840,000 and 240,000 attempts. Their repeats came through a restart of all nodes and three kills of the leader. The total was exact, and the seal needed no adjustment.
- `void --retract` withdrew 1,500 rows' voids that were a year and 30 h ahead. With the file cut down, it left the other rows' voids.
- 0.4.1 took over the buckets of 0.4.0, and offloaded a day without 25 lost files. A backup by hand then took 7 s.
- An offloaded day's manifest came back from the buckets, when all running replicas had lost it and when a restored backup lacked it.

## The existing tests that the fixes changed

| test | verdict |
|---|---|
| `aSteadyShareOfOldClicksDoesNotHoldTheTimeBackForGood` | Weaker in time: 25 h, where it had one. That hour contradicts `aBacklogThatGainsNothingForAnHourStillLosesNothing`, so the change is sound. It has two more cases, and no longer asserts that nothing is unsent |
| `noDayIsOffloadedWithoutAFileThatTheListHasNoRoomFor` | Its replacement is as strict among nodes of 0.4.1. The stop that it demanded also guarded the way back, which the second find shows |
| `JoinedSearchTest`, and the other changes to `OffloadSimulationTest` | As strict: helpers were extracted, and cases added |

## Leads left

- A click shard has no leader for over 6 minutes during the catch-up. The backlog's sender repeats only that shard's rows, so by the code the other leaders see no backlog and leap. The pauses of 100 s showed nothing, probably because each survivor had a term under 5 minutes old.
- On a `local` cluster, by the code, a new leader leaps at its first live click, before it has seen a backlog.
- Not run: the Kafka scripts of K111, the day for which old clicks hold the time, and one wrong wall clock. The fixes to done rules and to a mend's size were only read.
