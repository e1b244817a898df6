# A period's conflicts could get 503 for minutes, or for ever

A30. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** The answer says that they are being recounted. With too small an `offload.cache`, that never ends. The review did not run it.

**Cause.** `FindingRoutes.fill` starts the shards' lists in turn. `FindingLists.makeAndRead` forgets a failure once one caller has seen it, so the next starts again.

**Fix.** While one shard's list is being made, the next eight are begun too. A node makes one at a time, so that helps by as many nodes as recount them.
A list's last failure is reported until another attempt has ended, so the reader tries the other replicas and then hears the cause.

**Tests.** `FindingSourcesTest.theLaterShardsListsAreMadeMeanwhile` and `RecountServiceTest.aListsFailureIsReportedUntilAnotherAttemptHasEnded`. Neither case was run on real nodes.
