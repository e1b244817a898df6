package clickledger.storage.ids;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes byte arrays eight bytes at a time, lowest byte first. */
final class Words {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    static long get(byte[] bytes, int at) {
        return (long) LONGS.get(bytes, at);
    }

    /** The up to eight bytes from {@code at} that lie before {@code end}, padded with zeros. */
    static long get(byte[] bytes, int at, int end) {
        int length = Math.clamp(end - at, 0, Long.BYTES);
        if (at + Long.BYTES <= bytes.length) {
            // Two shifts, since one of 64 bits would shift nothing.
            return (long) LONGS.get(bytes, at) & ~(-1L << (4 * length) << (4 * length));
        }
        long word = 0;
        for (int i = length - 1; i >= 0; i--) {
            word = word << Byte.SIZE | (bytes[at + i] & 0xFF);
        }
        return word;
    }

    static short getTwo(byte[] bytes, int at) {
        return (short) SHORTS.get(bytes, at);
    }

    static void setTwo(byte[] bytes, int at, short value) {
        SHORTS.set(bytes, at, value);
    }

    /** Writes the word's six lowest bytes. */
    static void setSix(byte[] bytes, int at, long word) {
        INTS.set(bytes, at, (int) word);
        SHORTS.set(bytes, at + Integer.BYTES, (short) (word >>> Integer.SIZE));
    }
}
