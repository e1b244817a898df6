# No system test met starved cores

**Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**Cause.** System tests [wait for free cores](../../decisions/ci-on-a-slow-machine.md), and most of their nodes run without the optimizing compiler.

**Fix.** `StarvedCoresTest` confines three nodes, with that compiler, to one core that has eight busy loops. Meanwhile the time passes a cut, and a node is killed and started. The test demands no service until the cores are back.
Then it demands recovery, the seal, and every rule of the fault tests. In its first runs, 7,000 to 15,000 items were left `unknown`, and none broke a rule.

**What went wrong.** One of the first five runs failed in the rig: the killed process was still there after three minutes. By inference, its threads under `SCHED_IDLE` never got the core to end on. The node now gets its cores back just before the kill, and five runs of five passed.
