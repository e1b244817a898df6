# Four rules within the limits ended each control leader in turn

**Found by** the independent check under stress and the design review, each made by a model (K14).

**How it showed.** With a heap of 512m, four rules over 480,000 bursts ran the leader out of memory. The rules are in the log, so the next leader ended too, and
so did each node after its restart.

**Cause.** Each rule kept 32 MB of buckets and up to four maps of bursts, each burst with its own copy of a source of up to 128 characters. No limit knew the heap.

**Fix.** A burst is held as a `BurstKey` of 40 bytes. All counters share a `BurstRoom` of a quarter of the heap, and a bucket's count takes only the bits that the limit needs. A rule that doesn't fit beside the other rules fails with a `problem` that names `memory.heap`. What a preview or a review holds only delays a rule.

**What lost.** Scaling the 500,000 by the heap, as the review suggested, would fail a single rule that works today at 512m. Keys alone aren't enough: by my count
six full counters still need over 600 MB at their peak. The key is 128 bits of SHA-256 and not a quick hash, because senders choose sources, and taking two texts
for one had just stopped all sealing.

**Result.** In the case that showed it, no node ended. Two rules went on voiding, and two failed with the reason.

**Cost.** One SHA-256 for each sum or click that a rule with a limit looks at, on the control leader.

**My first fix brought a new bug.** It let buckets share a count under a heap of 2 GB, since that "can only overstate". But what is overstated counts towards the 500,000.
The independent check of the fixes, made by a model, had a rule fail at 512m on 7.6 million harmless clicks. Every bucket has its own count again.

**Tests.** `RuleMemoryTest` and `BucketCountsTest`.
