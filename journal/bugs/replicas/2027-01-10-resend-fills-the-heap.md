# A resend held every id that had a later row, and ran out of heap

**Found by** the [independent check of the last resend](../../measurements/check-of-the-last-resend.md), made by a model. It came with [the resend by replay](../../decisions/resend-by-replay.md).

**The promise.** [Set-aside rows](../../../docs/set-aside.md) says that a resend stores the lost rows, and is safe to repeat. It names no limit on their number.

**How it showed.** 700,000 clicks were sent twice, an hour apart, in a history that was then lost. The node that had them had a heap of 192m.

| code | the 1,400,000 lost rows | outcome |
|---|---|---|
| By replay | 700,000 ids, twice | The node ended with `OutOfMemoryError` in 2 of 2 runs, with at most 12,000 clicks stored. The folder stayed |
| Before it (2e69cd3c) | The very folder of the first run | All 700,000 were counted after 84 s |
| By replay | 1,400,000 ids | All were counted |

On 256m the node held 230m at one point and was called slow, but did not end in the three minutes that it was given.

**The cause.** `LostStories.open` kept an id's rows until its last row was read, and had no bound. By the code, a later void holds its click in the same way, and so does a rule's, though that is never sent.
Ids that share a bit are held to the end too, about 3% of all. At an estimated 300 bytes an id, the default 4 GB would hold 13 million ids, or the shared bits of 400 million plain rows, for all of a node's shards together.

**The fix.** The held rows of all of a node's shards may take an eighth of the heap, by that estimate. When they outgrow it, `LostStories` halves its range of hashes and forgets the upper half's ids, for which the spans are read again.
A range remembers at which span it was put off, so that the stories that had been sent by then are neither sent nor counted twice. A history that fits is read twice, as before.

**What it costs.** One more reading for each range, so beyond the bound the time of reading grows with the square of the held rows. A spill to disk would avoid that, but needs room and files to clean up. It was not built.
One id is still held whole, however many scattered rows it has. The notes of 2 bytes a row are outside the bound.

**The tests** are `LostStoriesTest.idsThatOutgrowTheMemoryAreNotHeld` and `furtherReadingsGiveTheSameStoriesOnce`. Both failed with the bound taken out.

**On three nodes,** the finder's script counted all 700,000 clicks on 192m, and its control all 1,400,000. Each ran once. It is `resend_fills_the_heap.py` in fa9a70bc.
