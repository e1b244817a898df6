package clickledger.recount;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * A Bloom filter of id hashes, off the heap, with all of a hash's bits in one word. It may take a new hash for a known
 * one, which only costs a closer look, and never a known one for new. Safe for any thread.
 */
final class SeenHashes implements AutoCloseable {
    /** About one new hash in 500 is then taken for a known one. */
    static final int BYTES_PER_HASH = 2;

    private static final int BITS_SET = 5;
    private static final int BITS_PER_CHOICE = 6;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final VarHandle WORD = JAVA_LONG.varHandle();

    private final Arena arena = Arena.ofShared();
    private final MemorySegment words;
    private final long wordCount;
    private final HashSlice range;

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    SeenHashes(HashSlice range, long capacity) {
        this.range = range;
        wordCount = 1 + capacity * BYTES_PER_HASH / Long.BYTES;
        words = arena.allocate(JAVA_LONG, wordCount);
    }

    /** Adds those of the hashes that are in its range, and tells which of them may have been added before. */
    boolean[] addAll(long[] hashes) {
        // This only fetches the words into the cache: in a loop with nothing else to do, the misses overlap.
        long fetched = 0;
        for (long hash : hashes) {
            fetched ^= words.getAtIndex(JAVA_LONG, range.holds(hash) ? indexOf(hash) : 0);
        }
        touched = fetched;
        boolean[] known = new boolean[hashes.length];
        for (int i = 0; i < hashes.length; i++) {
            if (range.holds(hashes[i])) {
                long mask = maskOf(hashes[i]);
                long word = (long) WORD.getAndBitwiseOr(words, indexOf(hashes[i]) * Long.BYTES, mask);
                known[i] = (word & mask) == mask;
            }
        }
        return known;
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
