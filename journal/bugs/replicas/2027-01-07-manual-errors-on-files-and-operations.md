# Errors in the manual on files and operations (M5, M6, M11 to M20, M22)

**Found by** a reading of the manual against the code, made by a model.

**Fix.** Only pages changed. They now give the heap at which the limit on bodies stops growing, the refusal of repeated old ids, the verdicts that are never stored, how long ids, indexes and logs
are kept, the one `shard_*` total that is local, the settings that a node can't do without, `nodes replace` on a local cluster, a log record's tail, three names of classes, the way back to 0.2.0,
and when a story needs no `event_time`. The runbook for a shard without a leader now says what a restore loses.

**Left.** `status` still doesn't name the refusal of repeated old ids (M6); the runbook says so.

**Test.** None: the corrections follow the finder's references to the code.
