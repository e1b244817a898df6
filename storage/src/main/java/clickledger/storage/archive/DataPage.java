package clickledger.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridValuesReader;
import org.jspecify.annotations.Nullable;

/** One page of one column. Rows are numbered within the file, and are cheapest to read in rising order. */
final class DataPage {
    /** Makes something of a text's bytes, where they lie. */
    interface Text<T> {
        T of(byte[] utf8, int offset, int length);
    }

    private static final int NULL = -1;

    private final byte[] bytes;
    private final int firstRow;
    private final int rows;
    private final int valuesStart;
    private final @Nullable Dictionary dictionary;

    /** Each row's value, by its number in the page or the dictionary. Absent if that is the row's own number. */
    private final int @Nullable [] valueOfRow;

    private @Nullable DeltaReader numbers;

    /** Where each value of a text column starts, and the last ends. */
    private int @Nullable [] textBounds;

    /** @param bytes padded as {@link DeltaReader} needs */
    DataPage(Column column, byte[] bytes, int offset, int firstRow, int rows, @Nullable Dictionary dictionary)
            throws IOException {
        this.bytes = bytes;
        this.firstRow = firstRow;
        this.rows = rows;
        this.dictionary = dictionary;
        if (column.optional() || dictionary != null) {
            ByteBufferInputStream in =
                    ByteBufferInputStream.wrap(ByteBuffer.wrap(bytes, offset, bytes.length - offset));
            valueOfRow = column.optional() ? readPresence(in, rows) : new int[rows];
            valuesStart = offset + (int) in.position();
            if (dictionary != null) {
                readEntries(in, valueOfRow);
            }
        } else {
            valueOfRow = null;
            valuesStart = offset;
        }
    }

    boolean has(int row) {
        return row >= firstRow && row - firstRow < rows;
    }

    boolean isNull(int row) {
        return valueOf(row) == NULL;
    }

    long integer(int row) {
        if (numbers == null || valueOf(row) < numbers.index()) {
            numbers = new DeltaReader(bytes, valuesStart);
        }
        return numbers.advanceTo(valueOf(row));
    }

    <T> T text(int row, Text<T> as) {
        int value = valueOf(row);
        if (dictionary != null) {
            return dictionary.text(value, as);
        }
        if (textBounds == null) {
            textBounds = readTextBounds();
        }
        return as.of(bytes, textBounds[value], textBounds[value + 1] - textBounds[value]);
    }

    private int valueOf(int row) {
        return valueOfRow == null ? row - firstRow : valueOfRow[row - firstRow];
    }

    /** A text page is its values' lengths, followed by all their bytes. */
    private int[] readTextBounds() {
        DeltaReader lengths = new DeltaReader(bytes, valuesStart);
        int[] bounds = new int[lengths.count() + 1];
        for (int value = 0; value < lengths.count(); value++) {
            bounds[value + 1] = bounds[value] + (int) lengths.advanceTo(value);
        }
        for (int value = 0; value < bounds.length; value++) {
            bounds[value] += lengths.end();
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

    private static void readEntries(ByteBufferInputStream in, int[] valueOfRow) throws IOException {
        RunLengthBitPackingHybridDecoder entries = new RunLengthBitPackingHybridDecoder(in.read(), in);
        for (int row = 0; row < valueOfRow.length; row++) {
            if (valueOfRow[row] != NULL) {
                valueOfRow[row] = entries.readInt();
            }
        }
    }
}
