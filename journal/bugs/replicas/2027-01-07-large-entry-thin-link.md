# A large entry on a thin link made a sound leader step down

**Found by** reading the fix for [silent connections](2027-01-07-silent-connections.md), and shown in the simulation.

**Cause.** A leader that commits nothing for 1.5 s steps down, whatever the entry weighs.

**Fix.** It also gets the time that the next entries of all its node's leaders take at 10 Mbit/s, since they share the connections. The connection's own limit of 1 Mbit/s would have given a leader with a dead link 8 s more for each MiB.

**Cost.** A leader whose link dies under an entry of 16 MiB gives way after 15 s. An ordinary entry adds milliseconds.

**Test.** `SickLinkTest.aLeaderStaysWhileALargeEntryIsOnItsWay`, which failed before.
