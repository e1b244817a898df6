package clickledger.storage.archive;

import clickledger.core.io.ByteReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Walks a page's DELTA_BINARY_PACKED values, and no further than it is asked to. parquet-java's reader unpacks the whole
 * page into an array first, which costs ten times as much when one value is wanted.
 */
final class DeltaReader {
    /** The array must have this many bytes after the values, since they are read a word at a time. */
    static final int PADDING_BYTES = Long.BYTES + 1;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    private final ByteReader in;
    private final int miniblocksABlock;
    private final int miniblockValues;
    private final int count;

    private long value;
    private int index;
    private long minDelta;
    private int nextWidthAt;
    private int miniblocksLeft;
    private int width;
    private int valuesLeft;
    private long nextBit;

    /** Stands on the first value, if there is one. */
    DeltaReader(byte[] bytes, int offset) {
        this.bytes = bytes;
        in = new ByteReader(bytes, offset, bytes.length);
        int blockValues = (int) in.readUnsigned();
        miniblocksABlock = (int) in.readUnsigned();
        miniblockValues = blockValues / miniblocksABlock;
        count = (int) in.readUnsigned();
        value = in.readSigned();
    }

    int count() {
        return count;
    }

    int index() {
        return index;
    }

    /** The value at an index that is not before {@link #index}. */
    long advanceTo(int target) {
        while (index < target) {
            if (valuesLeft == 0) {
                beginMiniblock();
            }
            int steps = Math.min(target - index, valuesLeft);
            value += steps * minDelta + (width == 0 ? 0 : sumOfNext(steps));
            index += steps;
            valuesLeft -= steps;
        }
        return value;
    }

    /** Gives all the values, if it still stands on the first. */
    long[] readAll() {
        long[] values = new long[count];
        if (count > 0) {
            values[0] = value;
        }
        for (int next = 1; next < count; ) {
            beginMiniblock();
            long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
            long bit = nextBit;
            for (int end = Math.min(count, next + miniblockValues); next < end; next++, bit += width) {
                values[next] = values[next - 1] + minDelta + (bitsAt(bit) & mask);
            }
        }
        return values;
    }

    /** Where the values end, once the last has been read. */
    int end() {
        return in.position();
    }

    private void beginMiniblock() {
        if (miniblocksLeft == 0) {
            minDelta = in.readSigned();
            nextWidthAt = in.position();
            miniblocksLeft = miniblocksABlock;
            in.seek(nextWidthAt + miniblocksABlock);
        }
        miniblocksLeft--;
        width = bytes[nextWidthAt++];
        valuesLeft = miniblockValues;
        nextBit = (long) in.position() * Byte.SIZE;
        in.seek(in.position() + miniblockValues * width / Byte.SIZE);
    }

    private long sumOfNext(int values) {
        long mask = -1L >>> (Long.SIZE - width);
        long sum = 0;
        long bit = nextBit;
        for (int i = 0; i < values; i++, bit += width) {
            sum += bitsAt(bit) & mask;
        }
        nextBit = bit;
        return sum;
    }

    private long bitsAt(long bit) {
        int at = (int) (bit >>> 3);
        int shift = (int) bit & 7;
        long word = (long) WORDS.get(bytes, at) >>> shift;
        return width + shift > Long.SIZE ? word | (long) bytes[at + Long.BYTES] << (Long.SIZE - shift) : word;
    }
}
