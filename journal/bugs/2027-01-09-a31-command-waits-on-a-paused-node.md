# A command waited on a paused node though another was up

A31. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it showed.** In an earlier check, one waited for 120 s.

**Cause.** With no quorum no node is ready, so only its silence tells against a paused one. `ApiCall.nextTry` cut the first try short only for reads.

**Fix.** It does so for every request that is safe to repeat. That would not have helped the command that showed it, `nodes trust`, which has 15 s and sends its word once. It now tries up to three times after silence, with the same run.
Making the word repeatable was tried first, and failed `NodesCommandTest`: a word for a node that is down must not wait for its return.

**The first fix broke long previews,** as the independent check of the fixes for voids found. A preview that 0.4.0's command got in 92 s failed: the leader went on with the dropped try, and the repeat shared its turns with it.
Requests about rules and lookups now keep their whole time. They need a quorum, and with one the client tells a paused node by its health check.

**Tests.** `PatienceTest.aRepeatableWriteLeavesAPausedNode`, `aLongPreviewIsNotBegunAgain` and `NodesCommandTest.aWordThatMeetsSilenceIsRepeatedForTheSameRun`, against stubs.
