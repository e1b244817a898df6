package clickledger.recount;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads the encodings of the Parquet specification from an array, which must have {@link #SLACK} bytes after its content. */
final class PageBytes {
    static final int SLACK = 16;

    /** Where {@link #struct} leaves the fields of a nested one. */
    static final int NESTED = 8;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The types of Thrift's compact protocol. */
    private static final int FALSE = 2;

    private static final int INT32 = 5;
    private static final int INT64 = 6;
    private static final int LIST = 9;
    private static final int STRUCT = 12;

    final byte[] bytes;
    int at;

    PageBytes(byte[] bytes, int at) {
        this.bytes = bytes;
        this.at = at;
    }

    static long word(byte[] bytes, int at) {
        return (long) WORDS.get(bytes, at);
    }

    static void require(boolean sound, String otherwise) {
        if (!sound) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    int int32() {
        at += Integer.BYTES;
        return (int) word(bytes, at - Integer.BYTES);
    }

    /** Leaves the numbers of a Thrift struct at their fields' ids, from {@code base} on. */
    void struct(long[] fields, int base) {
        int field = 0;
        for (int tag = bytes[at++]; tag != 0; tag = bytes[at++]) {
            field += tag >> 4 & 15;
            switch (tag & 15) {
                case INT32, INT64 -> fields[base + field] = zigzag();
                case STRUCT -> struct(fields, base + NESTED);
                default -> require((tag & 15) <= FALSE, "a header has a strange field");
            }
        }
    }

    /** Begins a Thrift struct whose first field is a list, and gives the length of that. */
    int list() {
        require(bytes[at++] == (1 << 4 | LIST), "an offset index has no list");
        int length = bytes[at++] >> 4 & 15;
        return length < 15 ? length : (int) varint();
    }

    /** The first values of {@code DELTA_BINARY_PACKED}. It stands behind them all only if it has read them all. */
    void deltas(long[] into, int count) {
        int blockValues = (int) varint();
        int groups = (int) varint();
        int groupValues = blockValues / groups;
        require(varint() >= count, "a page has too few values");
        long value = zigzag();
        into[0] = value;
        for (int next = 1; next < count; ) {
            long least = zigzag();
            int widthsAt = at;
            at += groups;
            for (int group = 0; group < groups && next < count; group++) {
                int width = bytes[widthsAt + group];
                int end = Math.min(next + groupValues, count);
                value = width <= 56
                        ? addNarrow(into, next, end, value, least, width)
                        : addWide(into, next, end, value, least, width);
                next = end;
                at += width * groupValues / Byte.SIZE;
            }
        }
    }

    private long addNarrow(long[] into, int from, int end, long before, long least, int width) {
        long mask = (1L << width) - 1;
        long value = before;
        for (int i = from, bit = 0; i < end; i++, bit += width) {
            value += least + (word(bytes, at + (bit >>> 3)) >>> (bit & 7) & mask);
            into[i] = value;
        }
        return value;
    }

    /** Such a value may lie in nine bytes. */
    private long addWide(long[] into, int from, int end, long before, long least, int width) {
        long mask = -1L >>> -width;
        long value = before;
        for (int i = from, bit = 0; i < end; i++, bit += width) {
            int place = at + (bit >>> 3);
            long ninth = (bytes[place + Long.BYTES] & 0xFFL) << 1 << (63 - (bit & 7));
            value += least + ((word(bytes, place) >>> (bit & 7) | ninth) & mask);
            into[i] = value;
        }
        return value;
    }

    /** The first values of the hybrid of runs and packed bits. */
    void hybrid(int width, int[] into, int count) {
        long mask = (1L << width) - 1;
        for (int next = 0; next < count; ) {
            int head = (int) varint();
            boolean isRun = (head & 1) == 0;
            int end = Math.min(count, next + (head >>> 1) * (isRun ? 1 : Byte.SIZE));
            require(end > next, "a page has an empty run");
            if (isRun) {
                Arrays.fill(into, next, end, (int) (word(bytes, at) & mask));
                at += Math.ceilDiv(width, Byte.SIZE);
            } else {
                for (int i = next, bit = 0; i < end; i++, bit += width) {
                    into[i] = (int) (word(bytes, at + (bit >>> 3)) >>> (bit & 7) & mask);
                }
                at += (head >>> 1) * width;
            }
            next = end;
        }
    }

    private long varint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte part = bytes[at++];
            value |= (part & 0x7FL) << shift;
            if (part >= 0) {
                return value;
            }
        }
    }

    private long zigzag() {
        long value = varint();
        return value >>> 1 ^ -(value & 1);
    }
}
