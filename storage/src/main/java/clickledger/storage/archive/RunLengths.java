package clickledger.storage.archive;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import java.util.Arrays;

/** Parquet's hybrid of repeated values and bit-packed groups. Runs end where parquet-java's writer ends them. */
final class RunLengths {
    static final int GROUP_VALUES = 8;

    /** So that a run's header is one byte. */
    private static final int MAX_PACKED_VALUES = 63 * GROUP_VALUES;

    private RunLengths() {}

    /** It fills the last group up with zeros, so {@code values} needs room for one more group. */
    static void write(long[] values, int count, int width, ByteWriter out) {
        Arrays.fill(values, count, count + GROUP_VALUES, 0);
        for (int from = 0, to; from < count; from = to) {
            to = from;
            while (to < count && to - from < MAX_PACKED_VALUES && !startsRepeats(values, to, count)) {
                to += GROUP_VALUES;
            }
            if (to > from) {
                out.writeByte(((to - from) / GROUP_VALUES) << 1 | 1);
                BitPacking.pack(values, from, to - from, width, out);
            } else {
                to = endOfRepeats(values, from, count);
                out.writeUnsigned((long) (to - from) << 1);
                for (int bit = 0; bit < width; bit += Byte.SIZE) {
                    out.writeByte((int) (values[from] >>> bit));
                }
            }
        }
    }

    /** The array that is read is padded as {@link BitPacking} needs. */
    static void read(ByteReader in, int width, long[] into, int count) {
        for (int from = 0, to; from < count; from = to) {
            int header = (int) in.readUnsigned();
            boolean packed = (header & 1) == 1;
            int length = (header >>> 1) * (packed ? GROUP_VALUES : 1);
            long bit = (long) in.position() * Byte.SIZE;
            to = Math.min(count, from + length);
            if (packed) {
                for (int i = from; i < to; i++, bit += width) {
                    into[i] = BitPacking.valueAt(in.array(), bit, width);
                }
            } else {
                Arrays.fill(into, from, to, BitPacking.valueAt(in.array(), bit, width));
            }
            in.seek(in.position() + Math.ceilDiv((packed ? length : 1) * width, Byte.SIZE));
        }
    }

    /** Whether it begins with a run of that many ones. */
    static boolean isAllOnes(ByteReader in, int count) {
        return in.readUnsigned() == (long) count << 1 && in.readByte() == 1;
    }

    private static boolean startsRepeats(long[] values, int at, int count) {
        if (at + GROUP_VALUES > count) {
            return false;
        }
        long differences = 0;
        for (int i = 1; i < GROUP_VALUES; i++) {
            differences |= values[at + i] ^ values[at];
        }
        return differences == 0;
    }

    private static int endOfRepeats(long[] values, int from, int count) {
        int to = from;
        while (to < count && values[to] == values[from]) {
            to++;
        }
        return to;
    }
}
