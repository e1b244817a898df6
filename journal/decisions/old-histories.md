# A void costs the same at any age

An index of the large runs of histories, and lulls in the log: see [the click shard](../../docs/internals/click-shard.md).
