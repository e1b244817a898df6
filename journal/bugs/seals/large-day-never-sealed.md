# A plain day of 50 million attempts never sealed

**Found by** two days of the default traffic on one node with 16 cores. Each recount ended in DuckDB's internal error "dict-surviving cache: global dictionary
column 0 changed identity", also after a restart. The same files failed with 8 threads, and sealed on a node with four cores.

**Cause.** A hash join of DuckDB 2.0.0 can give a column as a dictionary, and the next operator, which gathers small chunks, demands that it stay one. `if()` passes that
column on for a chunk whose rows all take one branch, and makes a new one for other chunks. So it takes a large day, and a certain order of its rows.

**Fix.** DuckDB 2.0.1. And a recount that the engine fails twice now goes on by [another plan](../../decisions/engine-bugs.md), which also has the other options.

**Tests.** `DatabaseTest.aJoinsColumnMayBeChosenForSomeChunksOnly` needs 30,000 rows, and fails with that error on 2.0.0. `RecountServiceTest` plants failures of the engine.
