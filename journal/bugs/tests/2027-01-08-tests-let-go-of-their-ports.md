# Tests let go of ports that they still needed

**Found by** a review of the tests, made by a model. No run is known to have failed for it.

**Cause.** The tests were wrong. They asked the system for a free port, closed it, and listened on it later. Linux draws such ports at random from about 7,000.
`RouterTest`'s way gave two of its three nodes one port in 21 of 50,000 tries, and it does that seven times a run. `LinkTest`'s port, and that of a stopped node of `TestCluster`, could go to a test beside it.

**Fix.** `HeldPorts` keeps each port bound, without listening, until the test ends.

**Checked.** In 100,000 requests for a free port, one closed port was given out 13 times, and none of 300 held ports ever. Connections to a held port are refused, as before.
