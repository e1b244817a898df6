# Survivors on both sides of a seal stopped all sealing

**Found by** the independent check of the fixes, made by a model, by following the runbook's step `lost-disks-are-gone`.

**How it showed.** One of four nodes is down while a day seals, and two others lose their disks. All shards serve again, and that day stays `closing` for good.

**Cause.** One ledger shard had closed the day in the old history, while a click shard cut it anew. The ledger dropped each correction of a closed period, and the recount sent it again for ever.
Going through the other mixes showed four more:

| who lost the history | what followed |
|---|---|
| A ledger shard, and not the control shard | [No later day sealed](2027-01-07-seal-lost-in-a-fork.md) |
| A click shard, and not the control shard | Its clicks were stored again and billed on the next day, while the old seal billed them too |
| A click shard, and not a ledger shard | The ledger skipped as many batches as it was ahead, so its watermark stood for as long as the survivor had been away |
| The same, by reading | A late batch could change a period whose sums the ledger had cached |

**Fix.** The archive decides. A seal that rests on lost history is withdrawn and made anew, and a correction reopens a close that no seal names.
A ledger shard follows a source that gives old numbers to new times. A recount must match the manifest, since a node may have kept its work on the lost history.
[The manual](../../../docs/internals/sealing.md#lost-history) has the rules. Each new seal passes all the checks of any other.

**The option that lost.** Keep every seal, and carry the difference into the next day. Then neither day's export would verify, and a ledger shard that closes a day anew could need other invoice numbers.

**Cost.** After such a loss, a seal and its invoices may change. Each seal reads two days of each manifest three times, and needs each click shard's leader.
A node asks again for a seal that it learned over 30 s ago. All of it needs format version 2. Nothing is on a click's path.

**What stays.** Only the seals in memory can be withdrawn: at least 31.
A seal could also [outlive its carried files](../seals/2027-01-07-seal-without-its-carried-files.md).

**Test.** `LostSealTest` runs all 15 mixes of four shards, with and without the other history's return.
