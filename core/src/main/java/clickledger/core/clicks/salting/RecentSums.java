package clickledger.core.clicks.salting;

import static clickledger.core.ledger.Sums.AD;
import static clickledger.core.ledger.Sums.ADVERTISER;
import static clickledger.core.ledger.Sums.COST;
import static clickledger.core.ledger.Sums.COUNT;
import static clickledger.core.ledger.Sums.MAX_CHANGES;
import static clickledger.core.ledger.Sums.SLICE;
import static clickledger.core.ledger.Sums.SUM_LONGS;

import clickledger.core.ledger.Sums;

/**
 * Sums the changes of ads that are clicked often, without finding out which those are. Each key has one slot, and takes
 * it from whichever key had it, whose sum then leaves. A hot key meets itself there many times before it is displaced,
 * and a cold one leaves with a count of one.
 */
final class RecentSums {
    private static final int BLOCK_CHANGES = 128;

    private final Sums.Sink sink;
    private final int slotBits;

    /** A slot whose count is 0 is free. */
    private final long[] slots;

    /** Changes that wait for their turn, each as a sum. Its turn leaves in its place the sum that it displaced. */
    private final long[] block = new long[BLOCK_CHANGES * SUM_LONGS];

    private final int[] places = new int[BLOCK_CHANGES];
    private int held;
    private int changes;

    /** For {@link #takeCounts}: the changes, and those that were the first and the second of a sum. */
    private long counted;

    private long firsts;
    private long seconds;

    /** Keeps the compiler from dropping the loads that fetch a block's slots. */
    @SuppressWarnings("unused")
    private long fetched;

    RecentSums(int slotBits, Sums.Sink sink) {
        this.slotBits = slotBits;
        this.sink = sink;
        slots = new long[SUM_LONGS << slotBits];
    }

    void add(long advertiserId, long adId, int minute, int period, int kind, long costMicros) {
        long slice = Sums.slice(minute, period, kind);
        long hash = Sums.hash(advertiserId, adId, slice);
        int at = held * SUM_LONGS;
        block[at + ADVERTISER] = advertiserId;
        block[at + AD] = adId;
        block[at + SLICE] = slice;
        block[at + COST] = costMicros;
        places[held++] = (int) (hash >>> (Long.SIZE - slotBits)) * SUM_LONGS;
        changes++;
        if (held == BLOCK_CHANGES) {
            flush();
        }
    }

    /** Whether to drain now, to keep every sum within 64 bits. */
    boolean isFull() {
        return changes >= MAX_CHANGES;
    }

    /** Of the changes since the last call. A sum counts as a row from its first change on. */
    RowCounts takeCounts() {
        flush();
        RowCounts counts = new RowCounts(counted - firsts + seconds, firsts);
        counted = 0;
        firsts = 0;
        seconds = 0;
        return counts;
    }

    /** Short loops without a branch on the data, so that the slots' cache misses overlap. */
    private void flush() {
        long sum = 0;
        for (int i = 0; i < held; i++) {
            sum += slots[places[i]] + slots[places[i] + COST];
        }
        fetched = sum;
        for (int i = 0; i < held; i++) {
            takeSlot(places[i], i * SUM_LONGS);
        }
        int displaced = 0;
        for (int at = 0; at < held * SUM_LONGS; at += SUM_LONGS) {
            places[displaced] = at;
            displaced += (int) (-block[at + COUNT] >>> (Long.SIZE - 1));
        }
        for (int i = 0; i < displaced; i++) {
            give(block, places[i]);
        }
        counted += held;
        held = 0;
    }

    private void takeSlot(int slot, int change) {
        long difference = swap(slot + ADVERTISER, change + ADVERTISER)
                | swap(slot + AD, change + AD)
                | swap(slot + SLICE, change + SLICE);
        long other = (difference | -difference) >> (Long.SIZE - 1);
        long count = slots[slot + COUNT];
        long cost = slots[slot + COST];
        long earlier = count & ~other;
        firsts += (earlier - 1) >>> (Long.SIZE - 1);
        seconds += ((earlier ^ 1) - 1) >>> (Long.SIZE - 1);
        slots[slot + COUNT] = earlier + 1;
        slots[slot + COST] = (cost & ~other) + block[change + COST];
        block[change + COUNT] = count & other;
        block[change + COST] = cost;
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

    /** Gives the bits in which the two differ. */
    private long swap(int inSlots, int inBlock) {
        long old = slots[inSlots];
        long next = block[inBlock];
        slots[inSlots] = next;
        block[inBlock] = old;
        return old ^ next;
    }

    private void give(long[] sums, int at) {
        sink.accept(sums[at + ADVERTISER], sums[at + AD], sums[at + SLICE], sums[at + COUNT], sums[at + COST]);
    }
}
