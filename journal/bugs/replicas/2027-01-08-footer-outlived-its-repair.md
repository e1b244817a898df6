# A damaged footer stayed in the cache after the file's repair

**Found by** `SimulationTest`, at seed 3001549, which broke `NO_REPLICA_FAILS`.

**How it showed.** A bit flipped in an archive file, which was then repaired. A second later, a leader that looked up a void's click took a sound copy for damaged, and stopped its replica. It refused the request; no answer was wrong.

**Cause.** Parquet's footer has no checksum. A reader that needs only other columns notices no wrong offset, and leaves it in the `ReadCache`. The cache dropped it only once a read had failed. The simulated nodes share one cache, so there it struck another node. On real nodes it strikes the repaired one.

**Fix.** A reader that meets damage with an index from the cache reads the footer again, and tries once more.

**Test.** `ParquetArchiveTest.alsoIfTheFirstReaderMetNoDamageInItsOwnColumn`, which failed before. The seed takes the same course up to that read, and then passes.
