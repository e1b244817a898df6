# A replica gave up on a carried file in silence (L6)

**Found by** reasoning, in the journal of the review of mending. It was never shown on the real system.

**How it showed.** In the simulation, a replica that could not fetch a carried file for 10 minutes counted as caught up, and its node reported nothing. It stopped asking, too. The
scrubber learned of the file only from a later checkpoint.

**Fix.** The waits still end after 10 minutes, since a file that is lost everywhere must block neither the log's trimming nor a new replica. But the replica names the
file after 20 failed tries (`Replica.overdueFiles`), so `status` says no, and it goes on asking until it has it.

A new replica also votes before it holds these files. That loses nothing by itself; removing a holder on the strength of that vote does. So no live voter
is removed until those that stay serve. Holding back the admission would need a new format, and would leave the shard short of a voter for longer.

**A related lead**, from reading. A start deletes a suspected file that no checkpoint names, since a replay writes it again. No replay writes a carried file, so a read error on every replica just after a seal
would have deleted all copies. A start now keeps them (`DiskFaultTest.aSuspectedCarriedFile…`).

**Cost.** Two small requests a second for each file that is lost everywhere.

**Tests.** `ArchiveProtocolTest.aReplicaThatHasStoppedWaitingForACarriedFile…` and `aReplicaThatMovesAwayKeepsItsCarriedFiles…`.
