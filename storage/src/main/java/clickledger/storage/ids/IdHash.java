package clickledger.storage.ids;

import clickledger.core.model.ClickIds;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The keyed hash of a packed click id. Locator files store it, so it never changes. A hash is the top {@link #BITS} bits
 * of a long; the rest are zero, and tables keep a row number there. No answer rests on it: ids are compared exactly.
 */
final class IdHash {
    static final int BITS = 40;
    static final int SPARE_BITS = Long.SIZE - BITS;
    static final long MASK = -1L << SPARE_BITS;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final long leftKey;
    private final long rightKey;
    private final long finalKey;
    private final long mask;

    IdHash(long key) {
        this(key, MASK);
    }

    /** A narrower mask than {@link #MASK} makes collisions common, for tests. */
    IdHash(long key, long mask) {
        leftKey = derive(key, 1);
        rightKey = derive(key, 2);
        finalKey = derive(key, 3);
        this.mask = mask & MASK;
    }

    long of(byte[] packed, int offset) {
        int end = offset + ClickIds.packedLength(packed, offset);
        long state = rightKey + packed[offset] * GOLDEN_RATIO;
        for (int at = offset + 1; at < end; at += 2 * Long.BYTES) {
            state = fold(word(packed, at, end) ^ leftKey, word(packed, at + Long.BYTES, end) ^ state);
        }
        return fold(state ^ finalKey, GOLDEN_RATIO) & mask;
    }

    private static long word(byte[] bytes, int at, int end) {
        if (at + Long.BYTES <= end) {
            return (long) LONGS.get(bytes, at);
        }
        long word = 0;
        for (int i = end - 1; i >= at; i--) {
            word = word << Byte.SIZE | (bytes[i] & 0xFF);
        }
        return word;
    }

    private static long fold(long left, long right) {
        return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
    }

    private static long derive(long key, int index) {
        long value = key + index * GOLDEN_RATIO;
        for (int round = 0; round < 3; round++) {
            value = fold(value + index, GOLDEN_RATIO);
        }
        return value;
    }
}
