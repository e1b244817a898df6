package clickledger.core.ledger.shard;

/**
 * When a ledger replica publishes early, writes a run file with a checkpoint, and stops merging. Replicas with equal
 * limits write equal files.
 *
 * @param pendingBytes of deltas, at which the leader publishes whatever the interval
 * @param pendingSums likewise, of distinct keys; this bounds the memory that a publish takes
 * @param unsummedBytes of deltas, at which they are summed ahead of their publish
 * @param checkpointBytes of deltas since the last checkpoint
 * @param checkpointPublishes since the last checkpoint; so many runs at most are in memory
 * @param checkpointCommands log entries since the last checkpoint, which ticks alone reach in some minutes
 * @param runEntries the most that a merge may give a run
 * @param runPublishes likewise
 * @param fetchedBytes of deltas, from which a follower takes a publish from its leader
 * @param fetchedEntries likewise for a merge
 */
public record LedgerLimits(
        long pendingBytes,
        int pendingSums,
        long unsummedBytes,
        long checkpointBytes,
        int checkpointPublishes,
        int checkpointCommands,
        long runEntries,
        long runPublishes,
        long fetchedBytes,
        long fetchedEntries) {

    public static final LedgerLimits DEFAULT =
            new LedgerLimits(64 << 20, 900_000, 512 << 10, 12 << 20, 16, 1000, 100_000_000, 100_000, 128 << 10, 50_000);

    /** For tests and simulations: a few batches reach every limit. */
    public static final LedgerLimits TINY = new LedgerLimits(4096, 200, 64, 2048, 2, 16, 20_000, 200, 48, 12);
}
