package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridValuesReader;

/** The decoded values of one page of one column. Rows are numbered within the file. */
final class Page {
    private final byte[] bytes;
    private final BitSet nulls = new BitSet();

    /** An integer column's values, or where each value of a text column ends. */
    private final long[] numbers;

    private final int textStart;
    private final int firstRow;

    Page(Column column, byte[] bytes, int offset, int firstRow, int rows) throws IOException {
        this.firstRow = firstRow;
        this.bytes = bytes;
        ByteBufferInputStream in = ByteBufferInputStream.wrap(ByteBuffer.wrap(bytes, offset, bytes.length - offset));
        if (column.optional()) {
            ValuesReader presence = new RunLengthBitPackingHybridValuesReader(1);
            presence.initFromPage(rows, in);
            for (int row = 0; row < rows; row++) {
                nulls.set(row, presence.readInteger() == 0);
            }
        }
        ValuesReader values = new DeltaBinaryPackingValuesReader();
        values.initFromPage(rows, in);
        textStart = offset + (int) in.position();
        numbers = new long[rows];
        long textEnd = textStart;
        for (int row = 0; row < rows; row++) {
            if (column.text()) {
                textEnd += nulls.get(row) ? 0 : values.readInteger();
                numbers[row] = textEnd;
            } else if (!nulls.get(row)) {
                numbers[row] = values.readLong();
            }
        }
    }

    boolean has(int row) {
        return row >= firstRow && row - firstRow < numbers.length;
    }

    boolean isNull(int row) {
        return nulls.get(row - firstRow);
    }

    long integer(int row) {
        return numbers[row - firstRow];
    }

    String text(int row) {
        int start = row == firstRow ? textStart : (int) integer(row - 1);
        return new String(bytes, start, (int) integer(row) - start, UTF_8);
    }
}
