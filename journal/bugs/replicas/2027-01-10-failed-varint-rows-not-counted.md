# Failed clicks in the rows of 0.3.0 put no lead in doubt

**Found by** the independent check of the last fixes, made by a model, by reading. It was not run on real nodes.

**How it shows.** Until an upgrade from 0.3.0 is finished, gateways send `StoreVarintRows`. If a leader refused them, even the gateway's own node didn't know. By the code, it could then [pull the time past a backlog](../voids/2027-01-10-pull-passes-a-waiting-backlog.md) that waited for that leader.

**Cause.** `Router` counted only a failed `StoreAttempts`.

**Fix.** It counts both. The test is made only for a call that has failed.

**Test.** `RouterTest.clicksThatALeaderRefusesPutTheLeadsInDoubtOnEveryNode` runs with both forms. The new case failed without the fix.
