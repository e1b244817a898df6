package clickledger.storage.ids;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * One cache line of a {@link CuckooTable}, at a byte offset of its memory. An entry is a 10-bit tag above a 14-bit
 * fingerprint, which is never zero. The line has the low 16 bits of 20 entries, then their high bytes, then a count.
 */
final class Line {
    static final int BYTES = 64;
    static final int ENTRIES = 20;
    static final int FINGERPRINT_BITS = 14;
    static final int FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;
    static final int TAGS = 1 << 10;

    private static final int HIGH_BYTES = 2 * ENTRIES;
    private static final int COUNT = 3 * ENTRIES;
    private static final long EACH_LANE = 0x0001_0001_0001_0001L;

    private Line() {}

    static int count(MemorySegment memory, long line) {
        return memory.get(JAVA_BYTE, line + COUNT);
    }

    /** Compares four fingerprints at a time: subtracting one from a lane that matched sets its top bit. */
    static boolean hasFingerprint(MemorySegment memory, long line, int fingerprint) {
        long pattern = fingerprint * EACH_LANE;
        long borrows = 0;
        for (int at = 0; at < HIGH_BYTES; at += Long.BYTES) {
            long lanes = memory.get(JAVA_LONG_UNALIGNED, line + at) & (FINGERPRINT_MASK * EACH_LANE);
            borrows |= (lanes ^ pattern) - EACH_LANE;
        }
        return (borrows & (EACH_LANE << 15)) != 0;
    }

    static int get(MemorySegment memory, long line, int index) {
        return (memory.get(JAVA_BYTE, line + HIGH_BYTES + index) & 0xFF) << Short.SIZE
                | (memory.get(JAVA_SHORT_UNALIGNED, line + 2L * index) & 0xFFFF);
    }

    static void set(MemorySegment memory, long line, int index, int entry) {
        memory.set(JAVA_SHORT_UNALIGNED, line + 2L * index, (short) entry);
        memory.set(JAVA_BYTE, line + HIGH_BYTES + index, (byte) (entry >>> Short.SIZE));
    }

    /** Adds to a line that has {@code count} entries, and room. */
    static void append(MemorySegment memory, long line, int count, int entry) {
        set(memory, line, count, entry);
        memory.set(JAVA_BYTE, line + COUNT, (byte) (count + 1));
    }

    static void removeAt(MemorySegment memory, long line, int index) {
        int last = count(memory, line) - 1;
        set(memory, line, index, get(memory, line, last));
        set(memory, line, last, 0);
        memory.set(JAVA_BYTE, line + COUNT, (byte) last);
    }

    static boolean remove(MemorySegment memory, long line, int entry) {
        for (int index = count(memory, line) - 1; index >= 0; index--) {
            if (get(memory, line, index) == entry) {
                removeAt(memory, line, index);
                return true;
            }
        }
        return false;
    }
}
