# Survivors on both sides of a seal stop all sealing (open)

**Found by** the independent check of the fixes, made by a model, by following the runbook's step `lost-disks-are-gone`.

**How it shows.** One of four nodes is down while a day seals, and two others lose their disks. All shards serve again, and that day stays `closing` for good. A node that kept running also ignores later
changes of tokens, [as after a fork](2027-01-07-fork-token-cache.md), so the runbook now restarts all nodes.

**Cause,** by reading and the logs. One ledger shard closed the day in the old history, while a click shard cuts it anew. `LedgerReplica` drops each correction of a closed period, and the recount sends it again for ever.

**Not fixed,** no fix was tried, and it has no test yet. A close would have to be undone.
