# The simulation audited before a rescue had ended

**Found by** longer runs of `SimulationTest`: 2 of 1,000 schedules had two rows that were counted and in no archive.

**Cause.** The test's. A deposed leader's uncommitted entries were replaced, and stored again, just after the schedule had moved the clock to its last cut. So they belonged to a period that was still open.

**Fix.** The schedule waits until all logs end in one term and nothing rescued is left, and fails if that doesn't come. No audit changed.
