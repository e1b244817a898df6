# A replica that kept failing never copied another's state

**Found by** the simulation: `WrongLedgerTest.aLeaderThatAloneCannotWriteItsStatementHoldsUpNoSeal` failed when another change moved its seed.

**How it showed.** A ledger replica that could not write a statement stopped and replayed every few seconds, without end. The day was sealed by the other two.

**Cause.** After three failures a replica copies a checkpoint that is newer than its own. If there is none it asks for one, and replays meanwhile. It lived long enough to store that same checkpoint, so no other was ever newer.

**Fix.** It copies any checkpoint that is newer than the one it had when it first looked in this row of failures. To take one at that same index would make replicas that all fail at one entry copy each other for ever.

**Test.** The one above, which failed without the fix.
