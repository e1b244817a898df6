package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;

/**
 * Writes one column's pages as DELTA_BINARY_PACKED. Releases 0.1.0 and 0.2.0 used parquet-java's writer, which pads a
 * page with whatever its buffers still hold of earlier ones. To give their bytes, these buffers are never cleared either.
 */
final class DeltaWriter {
    private static final int MINIBLOCKS = 4;
    private static final int MINIBLOCK_VALUES = 32;
    private static final int BLOCK_VALUES = MINIBLOCKS * MINIBLOCK_VALUES;

    private final long[] block = new long[BLOCK_VALUES];
    private final byte[] widths = new byte[MINIBLOCKS];
    private long first;

    void write(long[] values, int count, ByteWriter out) {
        first = count > 0 ? values[0] : first;
        out.writeUnsigned(BLOCK_VALUES);
        out.writeUnsigned(MINIBLOCKS);
        out.writeUnsigned(count);
        out.writeSigned(first);
        for (int from = 1; from < count; from += BLOCK_VALUES) {
            writeBlock(values, from, Math.min(BLOCK_VALUES, count - from), out);
        }
    }

    private void writeBlock(long[] values, int from, int count, ByteWriter out) {
        long minDelta = takeDeltas(values, from, count);
        int miniblocks = Math.ceilDiv(count, MINIBLOCK_VALUES);
        for (int miniblock = 0; miniblock < miniblocks; miniblock++) {
            int start = miniblock * MINIBLOCK_VALUES;
            widths[miniblock] = subtract(minDelta, start, Math.min(count, start + MINIBLOCK_VALUES));
        }
        out.writeSigned(minDelta);
        out.write(widths, 0, MINIBLOCKS);
        for (int miniblock = 0; miniblock < miniblocks; miniblock++) {
            BitPacking.pack(block, miniblock * MINIBLOCK_VALUES, MINIBLOCK_VALUES, widths[miniblock], out);
        }
    }

    /** Gives the least. */
    private long takeDeltas(long[] values, int from, int count) {
        long min = Long.MAX_VALUE;
        long last = values[from - 1];
        for (int i = 0; i < count; i++) {
            long value = values[from + i];
            long delta = value - last;
            last = value;
            block[i] = delta;
            min = Math.min(min, delta);
        }
        return min;
    }

    /** Gives the width of what is left. */
    private byte subtract(long minDelta, int from, int to) {
        long bits = 0;
        for (int i = from; i < to; i++) {
            block[i] -= minDelta;
            bits |= block[i];
        }
        return (byte) BitPacking.widthOf(bits);
    }
}
