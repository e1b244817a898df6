package clickledger.core.clicks.salting;

import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Sums;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes since the last batch closed, as one part for each ledger shard. A cold ad's change is a row of its own.
 * A hot ad's is added to this shard's partial count, so its salt is the shard's range of click partitions. Either
 * way the ledger adds what arrives, so an ad may turn hot or cold between any two clicks.
 *
 * <p>Release 0.2.0 ended a batch wherever {@link #isFull} said so, and logged nothing of it. While its logs are migrated,
 * that must give the answers that it gave then, and does with {@link #SLOT_BITS_OF_020}.
 */
final class OpenBatch {
    /** The rest of a part's limit is for the partial counts, which join it at the close. */
    private static final int FULL_PART_BYTES = DeltaBatch.MAX_ROW_BYTES / 3;

    /** The table of recent sums has two to this power slots. Twice as many would save 5% of the rows, for 1.3 MB a replica. */
    static final int SLOT_BITS = 15;

    static final int SLOT_BITS_OF_020 = 12;

    private final ClusterSpec.Salting salting;
    private final PartialCounts partials = new PartialCounts();
    private final ShardMap map;
    private final ByteWriter[] parts;

    private final RecentSums recent;

    private boolean full;
    private long saltedChanges;
    private long rows;

    OpenBatch(ClusterSpec spec, int maxSlotBits) {
        salting = spec.salting();
        // Small segments, as in tests and simulations, get as few slots, so that sums are displaced there too.
        int segmentBits = Integer.SIZE - Integer.numberOfLeadingZeros(spec.segmentRows());
        recent = new RecentSums(Math.clamp(segmentBits - 3, 1, maxSlotBits), this::append);
        map = spec.initialMap();
        parts = new ByteWriter[map.ledgerShards().size()];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = new ByteWriter(64);
        }
    }

    /** Adds one change. {@code kind} is one of {@link DeltaRows}'s. */
    void add(long advertiserId, long adId, int minute, int billingPeriod, int kind, long costMicros) {
        if (salting == ClusterSpec.Salting.HOT) {
            recent.add(advertiserId, adId, minute, billingPeriod, kind, costMicros);
        } else if (salting == ClusterSpec.Salting.ALL) {
            rows += partials.add(advertiserId, adId, minute, billingPeriod, kind, costMicros) ? 1 : 0;
            saltedChanges++;
        } else {
            append(advertiserId, adId, Sums.slice(minute, billingPeriod, kind), 1, costMicros);
            rows++;
        }
    }

    /** Whether to close the batch now. A few thousand more changes would still fit. */
    boolean isFull() {
        return full || partials.isFull() || recent.isFull();
    }

    /** Gives the parts, in the order of the ledger shards, and starts the next batch. */
    List<DeltaBatch> close(long number, long throughMs, long endPosition) {
        recent.drain();
        partials.drainTo(this::append);
        List<DeltaBatch> closed = new ArrayList<>(parts.length);
        for (ByteWriter part : parts) {
            closed.add(new DeltaBatch(number, throughMs, endPosition, part.toArray()));
            part.truncate(0);
        }
        full = false;
        return closed;
    }

    /** Of the changes since the last call. Closing the batch adds nothing, so an idle shard's counters stand still. */
    RowCounts takeCounts() {
        RowCounts counts =
                salting == ClusterSpec.Salting.HOT ? recent.takeCounts() : new RowCounts(saltedChanges, rows);
        saltedChanges = 0;
        rows = 0;
        return counts;
    }

    private void append(long advertiserId, long adId, long slice, long count, long costMicros) {
        ByteWriter part = parts[map.ledgerShardOf(advertiserId).index()];
        DeltaRows.append(
                part,
                advertiserId,
                adId,
                Sums.minuteOf(slice),
                Sums.periodOf(slice),
                Sums.kindOf(slice),
                count,
                costMicros);
        full |= part.size() >= FULL_PART_BYTES;
    }
}
