# A period's conflicts can get 503 for minutes, or for ever (open)

A30. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** The answer says that they are being recounted. With too small an `offload.cache`, that never ends. The review did not run it.

**Cause.** `FindingRoutes.fill` starts the shards' lists in turn. `FindingLists.makeAndRead` forgets a failure once one caller has seen it, so the next starts again.

**Suggested fix,** not tried. Start all the lists at once, and keep and report a failure.

**Test.** None yet.
