# A void costs more, the more others there have been

**Found by** reading the code, while [making voids cheap](../../decisions/cheap-voids.md). The table is the estimate of that day.

**Cause.** Applying a verdict reads its id's history, and nearly every id has none. `RunVerdictStore.get` learns that by asking each run of the last 62 days. A run stops merging at 16 million ids, which leaves most with 8 million,
and past 2 million its filter stays in the file. So each such run costs a read of about 2 µs, on the loop of each replica that computes, or a disk's time if it is not cached. For a void with no click the leader asks twice more.

| one of five shards, at 2 billion clicks a day | runs | a void | of the loop, at the peak |
|---|---|---|---|
| 1% voided, after two months | 31 | 60 µs | 3% |
| 15% voided, after a week | 52 | 100 µs | 80% |

**Fix.** An index over the runs, and lulls in the log. [The decision](../../decisions/old-histories.md) has the measurements.

**Test.** `RunVerdictStoreTest.anIdWithNoVerdictCostsFewReadsHoweverManyOthersHaveOne`, `RunIndexTest` and `LullsTest`.
