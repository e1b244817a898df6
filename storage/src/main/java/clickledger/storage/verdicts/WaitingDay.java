package clickledger.storage.verdicts;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints of the ids for which a void began to wait on one day, in 16 MiB at most. They are counted, because ids
 * may share one. Past a million they become bits, which are never cleared: ever more clicks then read a history for
 * nothing, and none misses its void.
 */
final class WaitingDay {
    static final int MAX_COUNTED = 1_000_000;

    private static final int BITS = 1 << 27;

    /** Sparse, since every click probes it, and a probe that meets an empty slot is one that can be predicted. */
    private Int2IntOpenHashMap counts = new Int2IntOpenHashMap(256, 0.5f);

    private @Nullable BitSet bits;

    void add(int fingerprint) {
        if (bits != null) {
            bits.set(bitOf(fingerprint));
        } else if (counts.addTo(fingerprint, 1) == 0 && counts.size() > MAX_COUNTED) {
            BitSet all = new BitSet(BITS);
            counts.keySet().forEach(counted -> all.set(bitOf(counted)));
            bits = all;
            counts = new Int2IntOpenHashMap(0);
        }
    }

    void remove(int fingerprint) {
        if (bits == null && counts.addTo(fingerprint, -1) <= 1) {
            counts.remove(fingerprint);
        }
    }

    boolean isEmpty() {
        return bits == null && counts.isEmpty();
    }

    boolean contains(int fingerprint) {
        return bits != null ? bits.get(bitOf(fingerprint)) : counts.containsKey(fingerprint);
    }

    private static int bitOf(int fingerprint) {
        return fingerprint & (BITS - 1);
    }
}
