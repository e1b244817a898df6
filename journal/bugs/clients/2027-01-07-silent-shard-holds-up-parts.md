# After a proxy's 413, a silent shard held up the other shards' items

**Found by** the independent check of the fixes, made by a model.

**How it showed.** Behind a proxy that takes 16 KiB, with one shard down, `import` left clicks of sound shards unsent. Nothing confirmed was lost.

**Cause.** Each part was the first of the unconfirmed items. Those that were answered `retry` stayed in front, and in the end filled every part.

**Fix.** A click id that is answered `retry` waits until all others have been in a part. Its later items wait with it, which keeps their order.

**Cost.** Each part that has an item of the silent shard still waits for that shard's answer, so the other items come more slowly than in one request.

**Test.** `ProxyAnswersTest.itemsOfASilentShardHoldUpNoOtherPart`.
