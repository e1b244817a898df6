package clickledger.core.salting;

/**
 * Sums the changes of ads that are clicked often, without finding out which those are. Each key has one slot, and takes
 * it from whichever key had it, whose sum then leaves. A hot key meets itself there many times before it is displaced,
 * and a cold one leaves with a count of one.
 */
final class RecentSums {
    /** At 10^12 micros a change, this many sum to less than 2^62. */
    private static final int MAX_CHANGES = 1 << 22;

    /** A sum is five longs. A slot whose count is 0 is free. */
    private static final int ADVERTISER = 0;

    private static final int AD = 1;
    private static final int SLICE = 2;
    private static final int COUNT = 3;
    private static final int COST = 4;
    private static final int SUM_LONGS = 5;

    private static final int MAX_DISPLACED = 128;

    private final PartialCounts.Sink sink;
    private final int slotBits;
    private final long[] slots;
    private final long[] displaced = new long[MAX_DISPLACED * SUM_LONGS];
    private int displacedEnd;
    private int changes;

    RecentSums(int slotBits, PartialCounts.Sink sink) {
        this.slotBits = slotBits;
        this.sink = sink;
        slots = new long[SUM_LONGS << slotBits];
    }

    /** Whether the slot has this key can't be predicted, so its sum is always copied out, and kept or not with masks. */
    void add(long advertiserId, long adId, int minute, int period, int kind, long costMicros) {
        long slice = PartialCounts.slice(minute, period, kind);
        long hash =
                advertiserId * 0xC2B2_AE3D_27D4_EB4FL + adId * 0x9E37_79B9_7F4A_7C15L + slice * 0xD6E8_FEB8_6659_FD93L;
        int at = (int) (hash >>> (Long.SIZE - slotBits)) * SUM_LONGS;
        int out = displacedEnd;
        long difference = (swap(at, out, ADVERTISER, advertiserId) ^ advertiserId)
                | (swap(at, out, AD, adId) ^ adId)
                | (swap(at, out, SLICE, slice) ^ slice);
        long other = (difference | -difference) >> (Long.SIZE - 1);
        long count = swap(at, out, COUNT, (slots[at + COUNT] & ~other) + 1);
        swap(at, out, COST, (slots[at + COST] & ~other) + costMicros);
        displacedEnd = out + (int) (SUM_LONGS & other & (-count >> (Long.SIZE - 1)));
        changes++;
        if (displacedEnd == displaced.length) {
            flush();
        }
    }

    /** Whether to drain now, to keep every sum within 64 bits. */
    boolean isFull() {
        return changes >= MAX_CHANGES;
    }

    private void flush() {
        for (int at = 0; at < displacedEnd; at += SUM_LONGS) {
            give(displaced, at);
        }
        displacedEnd = 0;
    }

    void drain() {
        flush();
        for (int at = 0; at < slots.length && changes > 0; at += SUM_LONGS) {
            if (slots[at + COUNT] > 0) {
                give(slots, at);
                slots[at + COUNT] = 0;
                slots[at + COST] = 0;
            }
        }
        changes = 0;
    }

    private long swap(int at, int out, int field, long value) {
        long old = slots[at + field];
        displaced[out + field] = old;
        slots[at + field] = value;
        return old;
    }

    private void give(long[] sums, int at) {
        sink.accept(sums[at + ADVERTISER], sums[at + AD], sums[at + SLICE], sums[at + COUNT], sums[at + COST]);
    }
}
