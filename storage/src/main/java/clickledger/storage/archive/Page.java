package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridValuesReader;
import org.jspecify.annotations.Nullable;

/** One page of one column. Rows are numbered within the file, and are cheapest to read in rising order. */
final class Page {
    private static final int NULL = -1;

    private final byte[] bytes;
    private final int firstRow;
    private final int rows;
    private final int valuesStart;

    /** For a column that has nulls, the number of each row's value. */
    private final int @Nullable [] valueOfRow;

    private DeltaReader numbers;

    /** Where each value of a text column starts, and the last ends. */
    private int @Nullable [] textBounds;

    /** @param bytes padded as {@link DeltaReader} needs */
    Page(Column column, byte[] bytes, int offset, int firstRow, int rows) throws IOException {
        this.bytes = bytes;
        this.firstRow = firstRow;
        this.rows = rows;
        if (column.optional()) {
            ByteBufferInputStream in =
                    ByteBufferInputStream.wrap(ByteBuffer.wrap(bytes, offset, bytes.length - offset));
            valueOfRow = readPresence(in, rows);
            valuesStart = offset + (int) in.position();
        } else {
            valueOfRow = null;
            valuesStart = offset;
        }
        numbers = new DeltaReader(bytes, valuesStart);
    }

    boolean has(int row) {
        return row >= firstRow && row - firstRow < rows;
    }

    boolean isNull(int row) {
        return valueOf(row) == NULL;
    }

    long integer(int row) {
        if (valueOf(row) < numbers.index()) {
            numbers = new DeltaReader(bytes, valuesStart);
        }
        return numbers.advanceTo(valueOf(row));
    }

    String text(int row) {
        if (textBounds == null) {
            textBounds = readTextBounds();
        }
        int value = valueOf(row);
        return new String(bytes, textBounds[value], textBounds[value + 1] - textBounds[value], UTF_8);
    }

    private int valueOf(int row) {
        return valueOfRow == null ? row - firstRow : valueOfRow[row - firstRow];
    }

    /** A text page is its values' lengths, followed by all their bytes. */
    private int[] readTextBounds() {
        int[] bounds = new int[numbers.count() + 1];
        for (int value = 0; value < numbers.count(); value++) {
            bounds[value + 1] = bounds[value] + (int) numbers.advanceTo(value);
        }
        for (int value = 0; value < bounds.length; value++) {
            bounds[value] += numbers.end();
        }
        return bounds;
    }

    private static int[] readPresence(ByteBufferInputStream in, int rows) throws IOException {
        ValuesReader presence = new RunLengthBitPackingHybridValuesReader(1);
        presence.initFromPage(rows, in);
        int[] values = new int[rows];
        for (int row = 0, present = 0; row < rows; row++) {
            values[row] = presence.readInteger() == 0 ? NULL : present++;
        }
        return values;
    }
}
