package clickledger.blocks;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Variable-length integers of up to eight bytes, handled as one word. The lengths of ids and costs are close to random,
 * so a loop over their bytes would cost a mispredicted branch for most of them.
 */
public final class Varints {
    /** How many bytes {@link #endsFrom} covers. */
    public static final int SCANNED_BYTES = 3 * Long.BYTES;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MORE_BITS = 0x8080_8080_8080_8080L;

    private Varints() {}

    /** A bit for each byte from {@code at} on, lowest first, which is set if an integer ends there. */
    public static int endsFrom(byte[] bytes, int at) {
        return endsIn(wordAt(bytes, at))
                | endsIn(wordAt(bytes, at + Long.BYTES)) << Long.BYTES
                | endsIn(wordAt(bytes, at + 2 * Long.BYTES)) << (2 * Long.BYTES);
    }

    /** The integer at {@code at}, which ends within eight bytes. All eight are read. */
    public static long valueAt(byte[] bytes, int at) {
        return valueIn(wordAt(bytes, at));
    }

    /** The product gathers each byte's top bit in the top byte. */
    private static int endsIn(long word) {
        return (int) (((~word & MORE_BITS) * 0x0002_0408_1020_4081L) >>> 56);
    }

    static long wordAt(byte[] bytes, int at) {
        return (long) WORDS.get(bytes, at);
    }

    /** The length of the integer that the word starts with; nine if it doesn't end there. */
    static int lengthIn(long word) {
        return (Long.numberOfTrailingZeros(~word & MORE_BITS) >>> 3) + 1;
    }

    static long valueIn(long word) {
        long ends = ~word & MORE_BITS;
        long bits = word & (ends ^ (ends - 1));
        bits = (bits & 0x007F_007F_007F_007FL) | ((bits & 0x7F00_7F00_7F00_7F00L) >>> 1);
        bits = (bits & 0x0000_3FFF_0000_3FFFL) | ((bits & 0x3FFF_0000_3FFF_0000L) >>> 2);
        return (bits & 0x0FFF_FFFFL) | ((bits >>> 32) << 28);
    }

    static boolean fitsInWord(long value) {
        return value >>> 56 == 0;
    }

    /** Overwrites eight bytes, and returns how many of them the value takes. */
    static int put(byte[] bytes, int at, long value) {
        long bits = (value & 0x0FFF_FFFFL) | ((value >>> 28) << 32);
        bits = (bits & 0x0000_3FFF_0000_3FFFL) | ((bits << 2) & 0x3FFF_0000_3FFF_0000L);
        bits = (bits & 0x007F_007F_007F_007FL) | ((bits << 1) & 0x7F00_7F00_7F00_7F00L);
        int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits | 1)) & ~7;
        WORDS.set(bytes, at, bits | (MORE_BITS & ((1L << lastByteShift) - 1)));
        return (lastByteShift >>> 3) + 1;
    }
}
