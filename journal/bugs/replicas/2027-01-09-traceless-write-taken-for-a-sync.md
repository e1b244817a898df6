# The simulated disk took a write that left no trace for a sync

At 21c22e65, seed 59 of `LogRecoveryTest` failed: a log recovered although the test had taken a synced sector from it. **The test's disk was wrong, and the log was right.**

The file had one sync, of three sectors. A second write replaced the third, and the power cut kept none of it. The test then took the second sector. Those are the very bytes that a power cut during
the first sync leaves, and [no format can tell the two apart](../../decisions/recycled-logs.md#telling-a-torn-tail-from-damage). The marks cover that case.

`SimulatedFile` had counted the lost write as a later sync, and so demanded that the file show the damage. Now a torn write counts only if it changed a byte. Seeds, random draws and limits are as they were,
and such a run must still keep every confirmed number.
