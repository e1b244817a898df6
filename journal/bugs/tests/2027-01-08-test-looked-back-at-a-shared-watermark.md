# A test looked back at a watermark that later clicks could share

**Found by** a review of the tests, made by a model. `ConsoleTest.theDashboardRollsUpAndLooksBack` expects that the figures as of 12:05 lack a click and a void of 12:10.

**Cause.** The test was wrong. Its history sent them right after it had moved the clock. If their click shard delivers before another has told the ledger of the new time,
they are published under the watermark of 12:00, and `as_of` gives the last such publish. On three real nodes, the same steps after a random pause showed the later click in one of 48 tries.

**Fix.** `History` waits for the watermark to reach 12:10 before it sends them, as `TangledHistory` does. The test's assertions are the same.
