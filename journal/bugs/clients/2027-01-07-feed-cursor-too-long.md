# The feed gave a cursor that no node took back (K45)

**Found by** the independent check under stress, made by a model. With 100 shards the cursor passed the request line's 4 KiB, and the reader got 414 for good.

**Cause.** It held a Base64 place of six numbers for each shard, in Base64 again.

**Fix.** Between two slices of its shard, a place is really one number. So a cursor that would pass 4,000 characters is packed, with at most 5 bytes for such a
place. To keep nearly all places so, a shard keeps its turn until its slice ends once more than 8 are within one. 512 shards then stay under 4,000 characters.

Only raising the limit would need 33 KB for 512 shards, which proxies refuse and every connection could hold. A cursor kept by the nodes could not be good for ever.

**Old cursors.** Short ones are written as before, so old nodes take them during an upgrade, and no format version is needed. The request line may now have 8 KiB, which
takes those that got stuck with up to about 128 shards. `clickledger feed` packs a longer one itself, and the manual tells other readers to pass theirs through it.

**Cost.** A request's head may take 4 KiB more. With more than 8 shards behind, a reader drains them in turn, and not a page from each.

**Test.** `WideFeedTest`, with 3, 100 and 512 shards and the largest ids.
