package clickledger.storage.verdicts;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints of the ids for which a void began to wait on one day, in 20 MiB at most. They are counted, because ids
 * may share one. Past a million only their filter is kept, which is then never cleared: ever more clicks read a history for
 * nothing, and none misses its void.
 */
final class WaitingDay {
    static final int MAX_COUNTED = 1_000_000;

    private static final int MIN_BITS = 1 << 14;
    private static final int MAX_BITS = 1 << 27;
    private static final int BITS_PER_ID = 16;

    private @Nullable Int2IntOpenHashMap counts = new Int2IntOpenHashMap();

    /** Every click asks, and nearly all get their answer here: from the cache, and by a branch that is predicted. */
    private long[] filter = new long[MIN_BITS / Long.SIZE];

    /** Also those whose wait has ended since the filter was built. */
    private int filtered;

    /** Written so that the compiler keeps the reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    void add(int fingerprint) {
        addToFilter(fingerprint);
        if (counts == null) {
            return;
        }
        counts.addTo(fingerprint, 1);
        if (counts.size() > MAX_COUNTED) {
            buildFilter(MAX_BITS, counts.keySet());
            counts = null;
        } else if (++filtered > filter.length * (Long.SIZE / BITS_PER_ID)) {
            buildFilter(Math.max(MIN_BITS, Integer.highestOneBit(3 * BITS_PER_ID * counts.size())), counts.keySet());
        }
    }

    void remove(int fingerprint) {
        if (counts != null && counts.addTo(fingerprint, -1) <= 1) {
            counts.remove(fingerprint);
        }
    }

    boolean isEmpty() {
        return counts != null && counts.isEmpty();
    }

    boolean contains(int fingerprint) {
        return filtered > 0
                && (~filter[wordOf(fingerprint)] & bitsOf(fingerprint)) == 0
                && (counts == null || counts.containsKey(fingerprint));
    }

    /** Sets the places of those that it contains. The first loop only reads the filter, so that its cache misses overlap. */
    void mark(int[] fingerprints, int count, BitSet places) {
        if (isEmpty()) {
            return;
        }
        long sum = 0;
        for (int place = 0; place < count; place++) {
            sum += filter[wordOf(fingerprints[place])];
        }
        touched = sum;
        for (int place = 0; place < count; place++) {
            if (contains(fingerprints[place])) {
                places.set(place);
            }
        }
    }

    private void buildFilter(int bits, IntSet fingerprints) {
        filter = new long[bits / Long.SIZE];
        fingerprints.forEach(this::addToFilter);
        filtered = fingerprints.size();
    }

    private void addToFilter(int fingerprint) {
        filter[wordOf(fingerprint)] |= bitsOf(fingerprint);
    }

    /** With one bit, one click in twenty passed the filter. */
    private static long bitsOf(int fingerprint) {
        int mixed = fingerprint * 0x9E3779B9;
        return 1L << fingerprint | 1L << (mixed >>> 26) | 1L << (mixed >>> 20);
    }

    private int wordOf(int fingerprint) {
        return fingerprint >>> 6 & (filter.length - 1);
    }
}
