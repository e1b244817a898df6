package clickledger.core.ledger.shard;

import clickledger.core.ledger.store.RunSummary;
import java.util.List;

/**
 * When a ledger replica publishes early, writes a run file with a checkpoint, and stops merging. Replicas with equal
 * limits on checkpoints and runs write equal files; the other limits may differ among them.
 *
 * @param pendingBytes of deltas, at which the leader publishes whatever the interval
 * @param pendingSums likewise, of distinct keys; this bounds the memory that a publish takes
 * @param unsummedBytes of deltas, at which they are summed ahead of their publish
 * @param checkpointBytes of deltas since the last checkpoint
 * @param checkpointPublishes since the last checkpoint; so many runs at most are in memory
 * @param checkpointCommands log entries since the last checkpoint, which ticks alone reach in some minutes
 * @param runEntries the most that a merge may give a run
 * @param runPublishes likewise
 * @param heldAds the most ads of one advertiser whose sums a ranking or an invoice holds; more are streamed
 * @param spendAds the most ads whose spend is held, over all days, at about 90 bytes each
 * @param stepRows how many entries one read of spend or of a running total sums, before it lets others in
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
        int heldAds,
        int spendAds,
        int stepRows) {
    private static final long AMPLE_HEAP_BYTES = 2L << 30;
    private static final int HEAP_BYTES_PER_SPEND_AD = 512;
    private static final int HEAP_BYTES_PER_CHANGE = 384;

    public static final LedgerLimits DEFAULT = forHeap(AMPLE_HEAP_BYTES, 1);

    /** For tests and simulations: a few batches reach every limit. */
    public static final LedgerLimits TINY = new LedgerLimits(4096, 200, 64, 2048, 2, 16, 20_000, 200, 4, 1000, 8);

    /** So many budget changes since the last checkpoint bring the next. */
    long checkpointChanges() {
        return checkpointBytes / HEAP_BYTES_PER_CHANGE;
    }

    boolean allowMerging(List<RunSummary> runs) {
        return runs.stream().mapToLong(RunSummary::entries).sum() <= runEntries
                && runs.stream().mapToLong(RunSummary::publishes).sum() <= runPublishes;
    }

    /**
     * A small heap costs more publishes, and slower rankings of the largest advertisers.
     *
     * @param replicas of ledger shards on this heap, which may all come to lead and hold spend
     */
    public static LedgerLimits forHeap(long heapBytes, int replicas) {
        double share = Math.min(1, (double) heapBytes / AMPLE_HEAP_BYTES);
        return new LedgerLimits(
                64 << 20,
                (int) (900_000 * share),
                512 << 10,
                12 << 20,
                16,
                1000,
                100_000_000,
                100_000,
                (int) (300_000 * share),
                Math.clamp(heapBytes / HEAP_BYTES_PER_SPEND_AD / replicas, 1, 1 << 28),
                1_000_000);
    }
}
