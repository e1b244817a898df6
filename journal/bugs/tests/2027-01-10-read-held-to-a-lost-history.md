# The simulation held a read to a lost history

**How it showed.** `ForkTest.alsoWithEntriesInFlight` failed at seed 12: "passes a read at entry 58, which came after entry 61".

**Cause.** The test's. A fork's schedule demands fresh reads only from its audit on, when it forgets the lost history. Entry 61 was of that history. The read took its bound just before the audit began, and was judged 55 ms later, just after.

**Fix.** A read is held to its bound only if fresh reads were demanded when it was asked. Every read that begins during the audit is checked as before.
