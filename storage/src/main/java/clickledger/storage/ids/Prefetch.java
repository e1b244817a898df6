package clickledger.storage.ids;

import clickledger.core.model.AttemptColumns;
import java.lang.foreign.MemorySegment;

/**
 * Lines that are about to be searched. They are located first and read in a loop that does nothing else,
 * because a processor overlaps only the misses that lie within a few hundred instructions of each other. They are held
 * by address, which nothing checks, so no table may be freed between {@link #set} and the last use.
 */
final class Prefetch {
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final long[] homeLines = new long[AttemptColumns.CAPACITY];
    private final long[] otherLines = new long[AttemptColumns.CAPACITY];
    private final int[] fingerprints = new int[AttemptColumns.CAPACITY];

    private final boolean[] matches = new boolean[AttemptColumns.CAPACITY];

    /** The indexes whose other lines must be read too. */
    private final int[] strayed = new int[AttemptColumns.CAPACITY];

    /** Written so that the compiler keeps the reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** {@code lineZero} is a table's address, counted in lines. */
    void set(int index, long lineZero, int homeLine, int otherLine, int fingerprint) {
        homeLines[index] = lineZero + homeLine;
        otherLines[index] = lineZero + otherLine;
        fingerprints[index] = fingerprint;
    }

    void read(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Line.touch(ALL_MEMORY, homeLines[i]);
        }
        int strays = 0;
        for (int i = 0; i < count; i++) {
            matches[i] = Line.hasFingerprint(ALL_MEMORY, homeLines[i], fingerprints[i]);
            strayed[strays] = i;
            strays += Line.hasStray(ALL_MEMORY, homeLines[i], fingerprints[i]);
        }
        for (int i = 0; i < strays; i++) {
            sum += Line.touch(ALL_MEMORY, otherLines[strayed[i]]);
        }
        for (int i = 0; i < strays; i++) {
            matches[strayed[i]] |=
                    Line.hasFingerprint(ALL_MEMORY, otherLines[strayed[i]], fingerprints[strayed[i]] | Line.STRAY);
        }
        touched = sum;
    }

    boolean hasFingerprint(int index) {
        return matches[index];
    }
}
