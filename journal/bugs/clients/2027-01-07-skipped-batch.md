# A ledger follower that skipped a batch stood still unnoticed

**Found by** the simulation: at 885922f9, 6 of 240 runs of `APPLIED_BATCH follower` failed (seeds 64, 114, 1024, 1032, 1068 and 1074). It has not been seen on real nodes, since it takes a wrong value in memory.

**How it showed.** A follower applied one entry with a flipped bit, and published nothing from then on. It told of no mend. When it came to lead, it showed 12 to 44 of the 131 to 142 entries that the others had.

**Cause.** It skipped the spoilt batch, and every later one, since that left a gap. The source sends a batch again only if the leader lacks it.
All its claims were named by its own count of publishes, or by a checkpoint's entry, which follows from that count. No other replica made one of those names, so none was contradicted. As the leader it waited 3 s for a second, and then showed its view.

**Fix.** A view's claim is named by its log entry alone, so a leader's is always compared. A replica that has skipped a batch gives its next view to the `Witness`, so a follower is outvoted and replays within seconds.
If all replicas skipped it, the claim is confirmed and nothing happens. To attest every view would find more, but the `Witness` takes a claim that it has forgotten for confirmed, and an idle shard would then fill its memory too.

**Test.** Both tests of `SkippedBatchTest` failed without the fix. In one, the new leader's watermark went back by three hours.

**Cost.** One question to the other replicas after a skipped batch. The claim's name changes; only nodes of format version 2 make it.
