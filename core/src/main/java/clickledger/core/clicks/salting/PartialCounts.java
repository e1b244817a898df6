package clickledger.core.clicks.salting;

import static clickledger.core.ledger.Sums.AD;
import static clickledger.core.ledger.Sums.ADVERTISER;
import static clickledger.core.ledger.Sums.COST;
import static clickledger.core.ledger.Sums.COUNT;
import static clickledger.core.ledger.Sums.MAX_CHANGES;
import static clickledger.core.ledger.Sums.SLICE;
import static clickledger.core.ledger.Sums.SUM_LONGS;

import clickledger.core.ledger.Sums;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** Sums changes by ad, window, billing period and kind, and gives the sums back in the order of their first change. */
final class PartialCounts {
    private static final int MAX_KEYS = 1 << 17;

    private long[] sums = new long[8 * SUM_LONGS];

    /** Open addressing, at most half full. A slot holds a sum's number plus one. */
    private int[] slots = new int[16];

    private int keys;
    private int changes;

    /** Tells whether the change began a sum. */
    boolean add(long advertiserId, long adId, int minute, int period, int kind, long costMicros) {
        long slice = Sums.slice(minute, period, kind);
        int slot = slotOf(advertiserId, adId, slice);
        int at = (slots[slot] - 1) * SUM_LONGS;
        boolean isFirst = at < 0;
        if (isFirst) {
            at = keys * SUM_LONGS;
            slots[slot] = ++keys;
            sums[at + ADVERTISER] = advertiserId;
            sums[at + AD] = adId;
            sums[at + SLICE] = slice;
            sums[at + COUNT] = 0;
            sums[at + COST] = 0;
            if (2 * keys == slots.length) {
                grow();
            }
        }
        sums[at + COUNT]++;
        sums[at + COST] += costMicros;
        changes++;
        return isFirst;
    }

    /** Whether to drain now, to bound memory and keep every sum within 64 bits. */
    boolean isFull() {
        return keys >= MAX_KEYS || changes >= MAX_CHANGES;
    }

    void drainTo(Sums.Sink sink) {
        for (int at = 0; at < keys * SUM_LONGS; at += SUM_LONGS) {
            sink.accept(sums[at + ADVERTISER], sums[at + AD], sums[at + SLICE], sums[at + COUNT], sums[at + COST]);
        }
        if (keys > 0) {
            Arrays.fill(slots, 0);
        }
        keys = 0;
        changes = 0;
    }

    /** The key's slot, or the free one that it would take. */
    private int slotOf(long advertiserId, long adId, long slice) {
        int mask = slots.length - 1;
        long hash = HashCommon.mix(HashCommon.mix(HashCommon.mix(advertiserId) + adId) + slice);
        for (int slot = (int) hash & mask; ; slot = (slot + 1) & mask) {
            int at = (slots[slot] - 1) * SUM_LONGS;
            if (at < 0
                    || (sums[at + AD] == adId && sums[at + SLICE] == slice && sums[at + ADVERTISER] == advertiserId)) {
                return slot;
            }
        }
    }

    private void grow() {
        sums = Arrays.copyOf(sums, 2 * sums.length);
        slots = new int[2 * slots.length];
        for (int key = 0; key < keys; key++) {
            int at = key * SUM_LONGS;
            slots[slotOf(sums[at + ADVERTISER], sums[at + AD], sums[at + SLICE])] = key + 1;
        }
    }
}
