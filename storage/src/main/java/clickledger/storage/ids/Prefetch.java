package clickledger.storage.ids;

import clickledger.core.model.AttemptColumns;
import java.lang.foreign.MemorySegment;

/**
 * Pairs of lines that are about to be needed. They are located first and read in a loop that does nothing else, because
 * a processor overlaps only the misses that lie within a few hundred instructions of each other.
 */
final class Prefetch {
    private final MemorySegment[] memories = new MemorySegment[AttemptColumns.CAPACITY];
    private final int[] firstLines = new int[AttemptColumns.CAPACITY];
    private final int[] secondLines = new int[AttemptColumns.CAPACITY];
    private final int[] fingerprints = new int[AttemptColumns.CAPACITY];

    /** Written so that the compiler keeps the reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    void set(int index, MemorySegment memory, int firstLine, int secondLine, int fingerprint) {
        fingerprints[index] = fingerprint;
        memories[index] = memory;
        firstLines[index] = firstLine;
        secondLines[index] = secondLine;
    }

    void read(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Line.touch(memories[i], firstLines[i]) + Line.touch(memories[i], secondLines[i]);
        }
        touched = sum;
    }

    boolean hasFingerprint(int index) {
        return Line.hasFingerprint(memories[index], firstLines[index], fingerprints[index])
                || Line.hasFingerprint(memories[index], secondLines[index], fingerprints[index]);
    }
}
