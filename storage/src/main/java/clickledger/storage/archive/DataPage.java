package clickledger.storage.archive;

import clickledger.core.clicks.archive.RowsDigest;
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

    /** Receives a column's values. */
    interface Codes {
        void accept(int row, long code);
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

    int endRow() {
        return firstRow + rows;
    }

    /** Gives each row that is not null, in order. A text is given as its {@link RowsDigest#code}. */
    void forEachCode(boolean isText, Codes codes) {
        long[] values = dictionary != null
                ? dictionary.codes()
                : isText ? codesOf(bytes, readTextBounds()) : new DeltaReader(bytes, valuesStart).readAll();
        for (int row = 0; row < rows; row++) {
            int value = valueOfRow == null ? row : valueOfRow[row];
            if (value != NULL) {
                codes.accept(firstRow + row, values[value]);
            }
        }
    }

    private static long[] codesOf(byte[] texts, int[] bounds) {
        long[] codes = new long[bounds.length - 1];
        for (int value = 0; value < codes.length; value++) {
            codes[value] = RowsDigest.code(texts, bounds[value], bounds[value + 1] - bounds[value]);
        }
        return codes;
    }

    private int valueOf(int row) {
        return valueOfRow == null ? row - firstRow : valueOfRow[row - firstRow];
    }

    /** A text page is its values' lengths, followed by all their bytes. */
    private int[] readTextBounds() {
        DeltaReader lengths = new DeltaReader(bytes, valuesStart);
        long[] all = lengths.readAll();
        int[] bounds = new int[all.length + 1];
        bounds[0] = lengths.end();
        for (int value = 0; value < all.length; value++) {
            bounds[value + 1] = bounds[value] + (int) all[value];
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
