package clickledger.storage.ids;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * One cache line of a {@link CuckooTable}, by its number. An entry is a 10-bit tag above a 14-bit fingerprint, which is
 * zero only in a free place. The line has the low 16 bits of 21 entries, and then their high bytes. Its last
 * byte tells of the entries that have their home here and lie elsewhere: each sets one bit, by its fingerprint.
 */
final class Line {
    static final int BYTES = 64;
    static final int ENTRIES = 21;
    static final int FINGERPRINT_BITS = 14;
    static final int FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;
    static final int ENTRY_BITS = 24;
    static final int TAGS = 1 << (ENTRY_BITS - FINGERPRINT_BITS);

    /** A fingerprint's lowest bit is not the hash's: it is set while the entry is away from home. */
    static final int STRAY = 1;

    private static final int HIGH_BYTES = 2 * ENTRIES;
    private static final int STRAYS = 3 * ENTRIES;
    private static final long EACH_LANE = 0x0001_0001_0001_0001L;

    private Line() {}

    /** Brings the line into the cache. The result means nothing. */
    static int touch(MemorySegment memory, long line) {
        return memory.get(JAVA_BYTE, start(line));
    }

    /** Compares four fingerprints at a time: subtracting one from a lane that matched sets its top bit. */
    static boolean hasFingerprint(MemorySegment memory, long line, int fingerprint) {
        long pattern = fingerprint * EACH_LANE;
        long borrows = borrows(memory, start(line) + HIGH_BYTES - Long.BYTES, pattern);
        for (int at = 0; at < HIGH_BYTES - Long.BYTES; at += Long.BYTES) {
            borrows |= borrows(memory, start(line) + at, pattern);
        }
        return (borrows & (EACH_LANE << 15)) != 0;
    }

    /** 1 if an entry with this fingerprint may have strayed from the line, and otherwise 0. */
    static int hasStray(MemorySegment memory, long line, int fingerprint) {
        return Integer.bitCount(memory.get(JAVA_BYTE, start(line) + STRAYS) & strayBit(fingerprint));
    }

    static void noteStray(MemorySegment memory, long line, int fingerprint) {
        long at = start(line) + STRAYS;
        memory.set(JAVA_BYTE, at, (byte) (memory.get(JAVA_BYTE, at) | strayBit(fingerprint)));
    }

    static void forgetStrays(MemorySegment memory, long line) {
        memory.set(JAVA_BYTE, start(line) + STRAYS, (byte) 0);
    }

    static int get(MemorySegment memory, long line, int index) {
        return (memory.get(JAVA_BYTE, start(line) + HIGH_BYTES + index) & 0xFF) << Short.SIZE
                | (memory.get(JAVA_SHORT_UNALIGNED, start(line) + 2L * index) & 0xFFFF);
    }

    static void set(MemorySegment memory, long line, int index, int entry) {
        memory.set(JAVA_SHORT_UNALIGNED, start(line) + 2L * index, (short) entry);
        memory.set(JAVA_BYTE, start(line) + HIGH_BYTES + index, (byte) (entry >>> Short.SIZE));
    }

    private static long borrows(MemorySegment memory, long at, long pattern) {
        return ((memory.get(JAVA_LONG_UNALIGNED, at) & (FINGERPRINT_MASK * EACH_LANE)) ^ pattern) - EACH_LANE;
    }

    private static int strayBit(int fingerprint) {
        return 1 << (fingerprint >> 1 & (Byte.SIZE - 1));
    }

    private static long start(long line) {
        return line * BYTES;
    }
}
