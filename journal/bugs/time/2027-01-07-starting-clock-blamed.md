# `status` blamed the clock of a node that was only starting (K62)

**Found by** the independent check of histories, made by a model (`known_w11_status_blames_clocks.py`). An earlier review had noted it.

**How it showed.** While a node restarted, `status` said that its clock was over 2 s from the others'. All nodes shared one clock.

**Cause.** The report asked whether the node may stamp. That is also "no" while it has yet to hear the cluster time, or has no fresh reading of a node that is up.

**Fix.** The report compares only the clocks that have been read. The test for stamping is unchanged, so an unread clock still counts against a leader.
The same answer feeds `/v1/health`, the console's badge and the metric behind the alert.

**Cost.** None.

**Test.** `SickNodeTest.onlyAClockThatDiffersIsCalledWrong` in the simulation.
