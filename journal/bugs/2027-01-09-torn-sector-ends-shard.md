# A torn last sector of the log ends a shard (open)

**Found by** the independent check of the disks and the operator's tools, from a lead of the review of 0.4.0.

**Promise.** Power loss loses nothing, even on all nodes at once, and the cluster resumes with no operator. The manual asks only for a disk that honours `fsync`.
That a sector is written whole or not at all is assumed in `internals/disks.md` alone.

**It takes** a power cut during a write, on disks that can leave a sector half written, at most of a shard's replicas. Most disks don't do that to 512 bytes.
But the replicas write the same entry at the same moment, and are often on the same model of disk. The check made the torn state by editing the files, and cut no real power.

**How it showed.** Three nodes confirmed 300 clicks. Each log's last sector then got the first 504 bytes of the next write, so no confirmed byte changed.

| torn on | outcome |
|---|---|
| All three | Each retires its log, and the shard has no leader. `lost-disks-are-gone` does nothing, so only a restore is left, which loses what followed the backup in every shard |
| Two | The shard is down until `lost-disks-are-gone`. The third log then had all 300 |
| None, with the write lost whole | It resumes, with all 300 |

**Cause.** `Sectors.Writer.sync` ends with a sector that is not full, and the next write replaces it in place. So unconfirmed writes put confirmed records at risk.
`Sectors.scan` drops all of a sector whose trailer fails its checksum, though each record has a checksum of its own, and `ShardLogs.believeOrRetire` then retires the whole log.
`ForcedReconfiguration.revive` compares only the current logs, and needs one that names voters. When all are new, it returns without a word.

**Suggested fix,** not tried.

1. In a last sector that fails its checksum, keep the records that pass their own. Take the log as torn if it then covers its marks. It is in doubt after the reboot anyway.
2. For disks that garble the whole block, begin each sync in a new 4 KiB block, or write the tail to two blocks in turn. The first costs about 2 KiB a sync.
3. Let `lost-disks-are-gone` go on from the sound part of the best retired log, or from a checkpoint. By the code, that also matters if a lone survivor's log has one bad sector.

**Test.** `known-issues/operator/torn_sector_ends_shard.py`, in the resources of the system tests. `--two` gives the second row.

**Expected to fail:** `TornSectorTest`.
