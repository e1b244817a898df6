package clickledger.storage.ids;

import clickledger.blocks.ClickIds;

/**
 * The keyed hash of a packed click id. Locator files store it, so it never changes. A hash is the top {@link #BITS} bits
 * of a long; the rest are zero, and tables keep a row number there. No answer rests on it: ids are compared exactly.
 */
final class IdHash {
    static final int BITS = 40;
    static final int SPARE_BITS = Long.SIZE - BITS;
    static final long MASK = -1L << SPARE_BITS;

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
        long state = ClickIds.isUuid(packed, offset)
                ? step(rightKey, Words.get(packed, offset + 1), Words.get(packed, offset + 1 + Long.BYTES))
                : stateOfText(packed, offset);
        return fold(state ^ finalKey, GOLDEN_RATIO) & mask;
    }

    private long stateOfText(byte[] packed, int offset) {
        int end = offset + ClickIds.packedLength(packed, offset);
        long state = rightKey + packed[offset] * GOLDEN_RATIO;
        int at = offset + 1;
        for (; at + 2 * Long.BYTES <= end; at += 2 * Long.BYTES) {
            state = step(state, Words.get(packed, at), Words.get(packed, at + Long.BYTES));
        }
        if (at < end) {
            state = step(state, Words.get(packed, at, end), Words.get(packed, at + Long.BYTES, end));
        }
        return state;
    }

    private long step(long state, long first, long second) {
        return fold(first ^ leftKey, second ^ state);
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
