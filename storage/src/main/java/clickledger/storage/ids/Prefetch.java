package clickledger.storage.ids;

import clickledger.core.model.AttemptColumns;
import java.lang.foreign.MemorySegment;

/**
 * Pairs of lines that are about to be searched. They are located first and read in a loop that does nothing else,
 * because a processor overlaps only the misses that lie within a few hundred instructions of each other. They are held
 * by address, which nothing checks, so no table may be freed between {@link #set} and the last use.
 */
final class Prefetch {
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final long[] firstLines = new long[AttemptColumns.CAPACITY];
    private final long[] secondLines = new long[AttemptColumns.CAPACITY];
    private final int[] fingerprints = new int[AttemptColumns.CAPACITY];

    /** Written so that the compiler keeps the reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** {@code lineZero} is a table's address, counted in lines. */
    void set(int index, long lineZero, int firstLine, int secondLine, int fingerprint) {
        firstLines[index] = lineZero + firstLine;
        secondLines[index] = lineZero + secondLine;
        fingerprints[index] = fingerprint;
    }

    void read(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Line.touch(ALL_MEMORY, firstLines[i]) + Line.touch(ALL_MEMORY, secondLines[i]);
        }
        touched = sum;
    }

    boolean hasFingerprint(int index) {
        return Line.hasFingerprint(ALL_MEMORY, firstLines[index], fingerprints[index])
                || Line.hasFingerprint(ALL_MEMORY, secondLines[index], fingerprints[index]);
    }
}
