# Sealing starved on a busy machine

**Found by** a run of `SealAndAuditTest` beside other load of seven times the cores: 60 days did not seal in two minutes.

**Cause.** The recount's threads ran at nice 10, which gives a ninth of an ordinary thread's share. `GivingWay` brings background threads back to the ordinary policy when the cores are
saturated, but a nice value stays, and can't be taken back without a privilege. On two cores beside 14 busy threads the test failed in the same way at the first try. This may also be why
[no day sealed under load](../../decisions/fault-tests.md) on separate machines.

**Fix.** The seal's recount has no nice value. It still gives way under SCHED_IDLE while the cores have time to spare. Lists of findings keep nice 10, since no seal waits for them.

**Cost.** On saturated cores, or where a node lacks `LimitNICE`, a recount now takes an equal share from the threads that serve clicks.

**Test.** `RecountServiceTest.theSealsRecountIsNoNicerThanTheNode`. Beside the same 14 threads `SealAndAuditTest` then passed, in one run.
