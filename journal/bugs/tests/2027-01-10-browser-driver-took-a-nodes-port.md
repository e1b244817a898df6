# The browser's driver could take a stopped node's port

**Found by** CI, where `MembershipTest.aLocalClusterWithADrainedNodeStartsAgain` failed with "node 2 exited: cannot listen on 127.0.0.1:25601". The logs were not kept.

**Cause.** The tests were wrong. `Browser` let Selenium choose the port of `chromedriver`. Selenium draws one at random below those of outgoing connections, and so among the clusters'.
It only checks that nobody listens there, which holds for a node that is down or still starting.

25601 is an HTTP port. A node first locks its folders and listens on its peer port, and gives those up last. So the port was held neither by the node's earlier process nor by another cluster's node 2.
The driver is the only program that was found to listen there alone. That it did so in this run is inferred.

[The experiment](../../experiments/DriverOnANodesPort.java) lets Selenium draw until it gives the port of a stopped node 2, which took 3,177 draws. The cluster's start then fails with CI's message. With the driver left out, it starts.

**A second way.** `Ports` reserved only its latest 32 blocks, and came round after 127. A long test whose nodes were down could lose its block to another.

**Fix.** The driver gets its port from `Ports`. A block is reserved until the test or class that took it ends, and is then given back, so the supply is bounded by the tests that run at once.
`Ports` also looks only at a block that it has reserved.

**Tests.** `BrowserTest` fails with Selenium's own port. `PortsTest` fails with a bound of 32 reservations, and also if none is given back.
