# A node starts on a heap that is too small for its replicas (open)

A27. **Found by** the independent review of what 0.4.0 admits, which a model made by reading its manual, journal and code.

**How it shows.** It gives no warning, and runs out of memory under load. The review did not run it.

**Cause.** `Setting.MEMORY_HEAP` allows 64m whatever the node holds.

**Suggested fix,** not tried. Compare the heap with what the replicas need, at the start and when shards are added.

**Test.** None yet.
