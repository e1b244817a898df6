# A command waited on a paused node though another was up

A31. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** In an earlier check, one waited for 120 s.

**Cause.** With no quorum no node is ready, so only its silence tells against a paused one. `ApiCall.nextTry` cut the first try short only for reads.

**Fix.** It does so for every request that is safe to repeat. That would not have helped the command that showed it, `nodes trust`, which has 15 s and sends its word once. It now tries up to three times after silence, with the same run.
Making the word repeatable was tried first, and failed `NodesCommandTest`: a word for a node that is down must not wait for its return.

The shorter first try [broke long previews](../replicas/2027-01-09-long-preview-competes-with-itself.md), so requests about rules and lookups keep their whole time.

**Tests.** `PatienceTest.aRepeatableWriteLeavesAPausedNode` and `NodesCommandTest.aWordThatMeetsSilenceIsRepeatedForTheSameRun`, against stubs.
