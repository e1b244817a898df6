# `RouterTest` allowed for only one of a stall's two refusals

**Found by** repeating recent tests on crowded cores. `workOnALongAnswerDoesNotHoldUpOthers` failed in 1 of 12 runs with "node 2 cannot be reached".

**Cause.** The test was wrong. A heartbeat that gets no answer for 2 s closes all connections to its node, by design, and the test asks again after "closed the connection".
A connection that is still opening then gives "cannot be reached", and so does one that takes over 1 s to open. Both were seen in a copy of `Link` that printed the cause.

| 72 new JVMs, 24 at a time on four cores | failed |
|---|---|
| Before | 15 |
| With the formats found before the first connection, which was not kept | 9 |
| With the fix, where 25 connections failed in those ways | 0 |

**Fix.** The test asks again after either refusal, within the same 30 s. It still does not pass if a long answer is decoded on the connection's thread.
