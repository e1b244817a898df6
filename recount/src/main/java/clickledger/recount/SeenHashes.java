package clickledger.recount;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A Bloom filter of id hashes, off the heap, with all of a hash's bits in one word. It may take a new hash for a known
 * one, which only costs a closer look, and never a known one for new.
 */
final class SeenHashes implements AutoCloseable {
    /** About one new hash in 500 is then taken for a known one. */
    static final int BYTES_PER_HASH = 2;

    private static final int BITS_SET = 5;
    private static final int BITS_PER_CHOICE = 6;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final Arena arena = Arena.ofConfined();
    private final MemorySegment words;
    private final long wordCount;

    SeenHashes(long capacity) {
        wordCount = 1 + capacity * BYTES_PER_HASH / Long.BYTES;
        words = arena.allocate(JAVA_LONG, wordCount);
    }

    /** Adds the hashes, and returns those that may have been added before. */
    long[] addAll(long[] hashes) {
        long[] known = new long[hashes.length];
        // This only fetches the words into the cache: in a loop with nothing else to do, the misses overlap.
        for (int i = 0; i < hashes.length; i++) {
            known[i] = words.getAtIndex(JAVA_LONG, indexOf(hashes[i]));
        }
        int count = 0;
        for (long hash : hashes) {
            long mask = maskOf(hash);
            long word = words.getAtIndex(JAVA_LONG, indexOf(hash));
            words.setAtIndex(JAVA_LONG, indexOf(hash), word | mask);
            if ((word & mask) == mask) {
                known[count++] = hash;
            }
        }
        return Arrays.copyOf(known, count);
    }

    /** The hashes of one range share their high bits, so the word is chosen by a product of all bits. */
    private long indexOf(long hash) {
        return Math.unsignedMultiplyHigh(hash * SPREAD, wordCount);
    }

    private static long maskOf(long hash) {
        long mask = 0;
        for (int i = 0; i < BITS_SET; i++) {
            mask |= 1L << (hash >>> (i * BITS_PER_CHOICE));
        }
        return mask;
    }

    @Override
    public void close() {
        arena.close();
    }
}
