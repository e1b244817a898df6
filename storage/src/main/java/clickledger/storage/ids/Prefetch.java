package clickledger.storage.ids;

import clickledger.core.model.AttemptColumns;
import java.lang.foreign.MemorySegment;

/**
 * Pairs of lines that are about to be needed. They are located first and read in a loop that does nothing else, because
 * a processor overlaps only the misses that lie within a few hundred instructions of each other.
 */
final class Prefetch {
    private final MemorySegment[] memories = new MemorySegment[AttemptColumns.CAPACITY];
    private final long[] firstLines = new long[AttemptColumns.CAPACITY];
    private final long[] secondLines = new long[AttemptColumns.CAPACITY];

    void set(int index, MemorySegment memory, long firstLine, long secondLine) {
        memories[index] = memory;
        firstLines[index] = firstLine;
        secondLines[index] = secondLine;
    }

    /** The result means nothing. */
    long read(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Line.count(memories[i], firstLines[i]) + Line.count(memories[i], secondLines[i]);
        }
        return sum;
    }
}
