# A replica whose loop stuck before it served kept a lead

**Found by** the simulation, once its bound on a failover no longer took [a leader with a stuck loop](../tests/2027-01-07-loosened-simulation.md) for sound.

**Cause.** Only a serving replica's loop was watched. One that had opened and then stuck said that it was fit, was elected, and never came to serve.

**Fix.** The loop is watched from the moment the replica is open.

**Test.** `SickLinkTest.aReplicaWhoseLoopSticksBeforeItServesKeepsNoLead`, which failed before.
