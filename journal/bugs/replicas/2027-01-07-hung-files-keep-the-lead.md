# A replica whose reads of files hung took the lead, and kept it

**Found by** an earlier check, made by a model, which left a line in the README's known issues.

**How it showed.** On three real nodes, reads under one node's `ledger-0/files/` were made to hang, while its log and `disk.label` answered. When it led, or won the election after the leader was killed, every read of counts got 503 for as long as the run went on, up to 40 s.

**Cause.** The [signs of a sick leader](2027-01-07-stuck-leader.md) were the log, the loop and a trial read of the label. A ledger reads its files off the loop, so all three were sound. A replica that applied nothing also counted as fit while it was under 16 MiB behind.

**Fix.** `HungWork` adds two signs, for every kind of shard. With either a replica passes its lead on, and gets none by a transfer.

- A read of any replica's files on its node has waited 3 s. Cold files don't count, since a share hangs for all nodes alike.
- It doesn't yet act as leader, and has applied none of its committed entries for 3 s. This covers whatever else holds up the work behind them. A leader that serves may pause longer, as it does under overload.

Such a replica can still win an election, which it must if it alone has the last entries. It then transfers, and doesn't step down, since it might win again.

**A hole in the first version.** It counted only a replica's own reads. The independent check of the fix, made by a model, let all ledger shards of one node hang, with six and nine shards. The first hung reads took all 24 query threads,
so the next replica's never began. It looked fit, was given a lead since its node had the fewest, and failed its reads for up to 100 s. `HungFilesTest.itsNodeKeepsNoLeadOfAnotherShard` failed before.

**Cost.** A counter and a set entry for each read of a file, which [does not show](2027-01-07-cost-of-the-fixes.md). Reads fail or wait for about 3 s before a lead moves.

**What is left.** A leader that serves keeps its lead while only writes of its files hang. `status` names such a node only once it falls behind.

**A lead that was not followed up by a run.** A rule asks each click shard for the mark of its last row, which is in a cold file once the shard has stored nothing for `retention.hot`. By reading, that can't hang: it is a query, which waits 2 s for a cold disk and is then refused.
But the rule began no new pass until the share answered, which [has been fixed](../cold-storage/2027-01-08-rules-wait-for-a-cold-mark.md).

**Tests.** `HungFilesTest`, on real disks and sockets, and `SickNodeTest.aReplicaThatAppliesNothingDoesNotKeepTheLeadThatItWins` in the simulation. Both failed before. On the real nodes every read then got 200: with the sick node leading, and over five kills of a sound leader.
