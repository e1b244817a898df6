package clickledger.core.fraud;

import clickledger.core.explain.Search.Burst;
import java.util.Arrays;

/** The clicks of each {@link Burst#bucket}, counted only until they pass a limit, and in no more bits than that takes. */
final class BucketCounts {
    private static final int MAX_COUNT = 0xFFFF;

    private final int full;
    private final int bits;
    private final int countsAWord;
    private final long[] words;

    BucketCounts(int limit) {
        full = (int) Math.min(limit + 1L, MAX_COUNT);
        bits = Integer.SIZE - Integer.numberOfLeadingZeros(full);
        countsAWord = Long.SIZE / bits;
        words = new long[Math.ceilDiv(Burst.BUCKETS, countsAWord)];
    }

    /** Says whether the bucket may be over the limit now. */
    boolean add(int bucket) {
        int word = bucket / countsAWord;
        int shift = bucket % countsAWord * bits;
        long count = (words[word] >>> shift) & ((1L << bits) - 1);
        if (count < full) {
            words[word] += 1L << shift;
        }
        return count + 1 >= full;
    }

    void clear() {
        Arrays.fill(words, 0);
    }

    /** From now on any bucket may be over the limit. */
    void fill() {
        Arrays.fill(words, -1L);
    }

    long sizeBytes() {
        return (long) words.length * Long.BYTES;
    }
}
