# A node that returned from a fork was ready before its clicks were stored again

Superseded by [rows that are set aside](../../decisions/set-aside.md).

**Found by** an independent reading of the tests, made by a model: `LostMachinesTest` waited for `rescued/` to go, so no test showed this known issue.

**How it showed.** The only holder of some confirmed clicks returns and says that it is ready. A day that is cut just then lacks them, and they are on the next day's invoice.

**Cause.** Readiness didn't wait for [the rescue](../../../docs/internals/forks.md). A replica whose lost history was the longer could even seem to have caught up before it had found the fork.

**Fix.** After each start of a click or control replica, the node is `catching_up` until a leader has found an entry that they share and the rescue is done. The replica serves meanwhile, so the rescue can't wait for itself.

**Options that lost.** Waiting without end: rows that are ahead of the shard's time, or a shard with full disks, would take all its nodes from the load balancer. So it waits only while some rows are stored each minute.
Waiting for every rescue: a leader that is deposed rescues its last entry, and would be unready for a moment after a plain failover.

**Tests.** `ForkTest.aWitnessThatIsReadyHasStoredItsClicksAgain` forces the race with a slow disk, and was seen failing. `LostMachinesTest` cuts the day as soon as the node is ready again.
