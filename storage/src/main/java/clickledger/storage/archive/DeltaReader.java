package clickledger.storage.archive;

import clickledger.blocks.ByteReader;

/**
 * Walks a page's DELTA_BINARY_PACKED values, and no further than it is asked to. parquet-java's reader unpacks the whole
 * page into an array first, which costs ten times as much when one value is wanted.
 */
final class DeltaReader {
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

    /** Stands on the first value, if there is one. The array is padded as {@link BitPacking} needs. */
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
    void readAll(long[] into) {
        if (count > 0) {
            into[0] = value;
        }
        for (int next = 1; next < count; next += miniblockValues) {
            beginMiniblock();
            long last = into[next - 1];
            long bit = nextBit;
            for (int i = next, end = Math.min(count, next + miniblockValues); i < end; i++, bit += width) {
                last += minDelta + (width == 0 ? 0 : BitPacking.valueAt(bytes, bit, width));
                into[i] = last;
            }
        }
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
        long sum = 0;
        long bit = nextBit;
        int left = values;
        if (2 * width <= BitPacking.WORD_BITS) {
            long mask = (1L << width) - 1;
            for (; left >= 2; left -= 2, bit += 2L * width) {
                long pair = (long) BitPacking.WORDS.get(bytes, (int) (bit >>> 3)) >>> (bit & 7);
                sum += (pair & mask) + (pair >>> width & mask);
            }
        }
        for (; left > 0; left--, bit += width) {
            sum += BitPacking.valueAt(bytes, bit, width);
        }
        nextBit = bit;
        return sum;
    }
}
