package clickledger.core.salting;

import clickledger.core.io.ByteWriter;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.Partitions;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes since the last batch closed, as one part for each ledger shard. A cold ad's change is a row of its own.
 * A hot ad's is added to this shard's partial count, so its salt is the shard's range of click partitions. Either
 * way the ledger adds what arrives, so an ad may turn hot or cold between any two clicks.
 */
public final class OpenBatch {
    /** The rest of a part's limit is for the partial counts, which join it at the close. */
    private static final int FULL_PART_BYTES = DeltaBatch.MAX_ROW_BYTES / 3;

    private static final int HELD = 256;

    private final ClusterSpec.Salting salting;
    private final HeavyHitters heavyHitters;
    private final PartialCounts partials = new PartialCounts();
    private final ByteWriter[] parts;

    // Changes that are not sorted yet, and their places by where they go.
    private final long[] advertiserIds = new long[HELD];
    private final long[] adIds = new long[HELD];
    private final int[] minutes = new int[HELD];
    private final int[] periods = new int[HELD];
    private final int[] kinds = new int[HELD];
    private final long[] costsMicros = new long[HELD];
    private final int[] salted = new int[HELD];
    private final int[] unsalted = new int[HELD];
    private int held;

    private boolean full;
    private long saltedChanges;
    private long rows;

    /** The two totals go on from a checkpoint's. */
    public OpenBatch(ClusterSpec spec, HeavyHitters heavyHitters, long saltedChanges, long rows) {
        this.heavyHitters = heavyHitters;
        this.saltedChanges = saltedChanges;
        this.rows = rows;
        salting = spec.salting();
        parts = new ByteWriter[spec.ledgerShards()];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = new ByteWriter(64);
        }
    }

    /** Adds one change, by the next call of any other method. {@code kind} is one of {@link DeltaRows}'s. */
    public void add(long advertiserId, long adId, int minute, int billingPeriod, int kind, long costMicros) {
        if (held == HELD) {
            sortHeld();
        }
        advertiserIds[held] = advertiserId;
        adIds[held] = adId;
        minutes[held] = minute;
        periods[held] = billingPeriod;
        kinds[held] = kind;
        costsMicros[held++] = costMicros;
    }

    /** Whether to close the batch now. A few thousand more changes would still fit. */
    public boolean isFull() {
        sortHeld();
        return full;
    }

    /** Gives the parts, in the order of the ledger shards, and starts the next batch. */
    public List<DeltaBatch> close(long number, long throughMs, long endPosition) {
        sortHeld();
        partials.drainTo(this::append);
        List<DeltaBatch> closed = new ArrayList<>(parts.length);
        for (ByteWriter part : parts) {
            closed.add(new DeltaBatch(number, throughMs, endPosition, part.toArray()));
            part.truncate(0);
        }
        full = false;
        return closed;
    }

    public long saltedChanges() {
        sortHeld();
        return saltedChanges;
    }

    public long rows() {
        sortHeld();
        return rows;
    }

    /** Whether an ad is hot can't be predicted, so the changes are sorted without a branch, and then taken by kind. */
    private void sortHeld() {
        long leastLead = switch (salting) {
            case ALL -> 0;
            case HOT -> HeavyHitters.HOT_LEAD;
            case NONE -> Long.MAX_VALUE;
        };
        int unsaltedCount = 0;
        for (int i = 0; i < held; i++) {
            salted[i - unsaltedCount] = i;
            unsalted[unsaltedCount] = i;
            // The sketch runs in every mode, so that operators see the hot ads whatever is done about them.
            unsaltedCount += (int) ((heavyHitters.vote(advertiserIds[i], adIds[i]) - leastLead) >>> (Long.SIZE - 1));
        }
        for (int n = 0; n < unsaltedCount; n++) {
            int i = unsalted[n];
            append(advertiserIds[i], adIds[i], minutes[i], periods[i], kinds[i], 1, costsMicros[i]);
        }
        for (int n = 0; n < held - unsaltedCount; n++) {
            int i = salted[n];
            partials.add(advertiserIds[i], adIds[i], minutes[i], periods[i], kinds[i], costsMicros[i]);
        }
        full |= partials.isFull();
        saltedChanges += held - unsaltedCount;
        held = 0;
    }

    private void append(long advertiserId, long adId, int minute, int period, int kind, long count, long costMicros) {
        ByteWriter part = parts[Partitions.shardOf(Partitions.ofAdvertiser(advertiserId), parts.length)];
        DeltaRows.append(part, advertiserId, adId, minute, period, kind, count, costMicros);
        full |= part.size() >= FULL_PART_BYTES;
        rows++;
    }
}
