# The answer to a write was outside the memory budgets

**Found by** the independent review of what 0.4.0 admits, which a model made by reading (part of A27).

**How it showed.** Only in a test. Three bytes make an invalid item, and its result takes about a hundred. Thirty requests of 5 KB were all taken under a budget of 2 MiB while their shard was slow, and their answers had 3.7 MB.

**Cause.** An answer was charged only once it had been made. Until then a request held room for its body alone, and any number of them could be admitted.

**Fix.** Once a request is parsed, and before anything is sent to a shard, it takes room for its invalid items' results, or gets 429. That holds for clicks, verdicts, backfills and credits.
It never holds more than a body of the largest size would, so no request is refused for ever by an idle node.

**Left on purpose.** The result of a valid item is not reserved. It is at most a few times as long as the item, whose room is held until the answer takes its place. Reserving for all items would refuse sound traffic sooner.

**Cost.** The click's path gains a look at an empty list, and an atomic addition for each charge. Not timed.

**Test.** `InvalidItemsTest`. All its cases failed before.
