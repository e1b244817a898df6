# A resend holds every id that has a later row, and runs out of heap (open)

**Found by** the [independent check of the last resend](../measurements/check-of-the-last-resend.md), made by a model. It came with [the resend by replay](../decisions/resend-by-replay.md).

**The promise.** [Set-aside rows](../../docs/set-aside.md) says that a resend stores the lost rows, and is safe to repeat. It names no limit on their number.

**How it showed.** 700,000 clicks were sent twice, an hour apart, in a history that was then lost. The node that had them had a heap of 192m.

| code | the 1,400,000 lost rows | outcome |
|---|---|---|
| By replay | 700,000 ids, twice | The node ended with `OutOfMemoryError` in 2 of 2 runs, with at most 12,000 clicks stored. The folder stayed |
| Before it (2e69cd3c) | The very folder of the first run | All 700,000 were counted after 84 s |
| By replay | 1,400,000 ids | All were counted |

On 256m the node held 230m at one point and was called slow, but did not end in the three minutes that it was given.

**The cause.** `LostStories.open` keeps an id's rows until its last row is read, and has no bound. By the code, a later void holds its click in the same way, and so does a rule's, though that is never sent.
Ids that share a bit are held to the end too, about 3% of all. At an estimated 300 bytes an id, the default 4 GB would hold 13 million ids, or the shared bits of 400 million plain rows, for all of a node's shards together.

**Not tried.** A bound on the held bytes, with a further reading for each slice of the ids that didn't fit, or a spill to disk. A larger `memory.heap` should get round it.

**The script** is [resend_fills_the_heap.py](../../system-tests/src/test/resources/known-issues/resend/resend_fills_the_heap.py). There is no `@KnownIssue` test.
