package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Parquet's packing of values that all have the same number of bits, lowest bit first. */
final class BitPacking {
    /** An array that is read must have this many bytes after the values, since they are read a word at a time. */
    static final int PADDING_BYTES = Long.BYTES + 1;

    static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** So many bits fit in a word, wherever in a byte they start. */
    static final int WORD_BITS = Long.SIZE - Byte.SIZE;

    private BitPacking() {}

    static int widthOf(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    /** Appends the low bits of each value. Their number is a multiple of eight, so that they end with a byte. */
    static void pack(long[] values, int from, int count, int width, ByteWriter out) {
        int packedBytes = count / Byte.SIZE * width;
        int start = out.extend(packedBytes + Long.BYTES);
        if (2 * width > WORD_BITS) {
            packWide(values, from, from + count, width, out.array(), start);
        } else if (width > 0) {
            packInPairs(values, from, from + count, width, out.array(), start);
        }
        out.truncate(start + packedBytes);
    }

    /** Stores a whole word at each step, because a test for a full one would be mispredicted. */
    private static void packInPairs(long[] values, int from, int to, int width, byte[] into, int start) {
        long mask = maskOf(width);
        long word = 0;
        int bits = 0;
        for (int i = from, at = start; i < to; i += 2) {
            word |= ((values[i] & mask) | (values[i + 1] & mask) << width) << bits;
            bits += 2 * width;
            WORDS.set(into, at, word);
            at += bits >>> 3;
            word >>>= bits & ~7;
            bits &= 7;
        }
    }

    private static void packWide(long[] values, int from, int to, int width, byte[] into, int start) {
        long mask = maskOf(width);
        long word = 0;
        int bits = 0;
        int at = start;
        for (int i = from; i < to; i++) {
            long value = values[i] & mask;
            word |= value << bits;
            bits += width;
            if (bits >= Long.SIZE) {
                WORDS.set(into, at, word);
                at += Long.BYTES;
                bits -= Long.SIZE;
                word = bits == 0 ? 0 : value >>> (width - bits);
            }
        }
        WORDS.set(into, at, word);
    }

    /** The value that starts at that bit of the array. */
    static long valueAt(byte[] bytes, long bit, int width) {
        int at = (int) (bit >>> 3);
        int shift = (int) bit & 7;
        long word = (long) WORDS.get(bytes, at) >>> shift;
        if (width > WORD_BITS && shift > 0) {
            word |= (long) bytes[at + Long.BYTES] << (Long.SIZE - shift);
        }
        return word & maskOf(width);
    }

    private static long maskOf(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }
}
