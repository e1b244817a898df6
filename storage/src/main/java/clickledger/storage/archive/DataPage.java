package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ByteReader;
import clickledger.blocks.Digests;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One page of one column. Rows are numbered within the file, and are cheapest to read in rising order. */
final class DataPage {
    /** Makes something of a text's bytes, where they lie. */
    interface Text<T> {
        T of(byte[] utf8, int offset, int length);
    }

    /** A chunk's dictionary. */
    sealed interface Entries permits Dictionary, NumberDictionary {
        /** A number itself, or a text's {@link Digests#code}. */
        long code(long entry);
    }

    private static final int NULL = -1;

    private final boolean isText;
    private final byte[] bytes;
    private final int firstRow;
    private final int rows;
    private final int valuesStart;
    private final @Nullable Entries dictionary;

    /** Each row's value, by its number in the page. Absent if no row is null. */
    private int @Nullable [] valueOfRow;

    private int values;
    private @Nullable DeltaReader numbers;

    /** Each value's entry in the dictionary. Without one, where its text ends. */
    private long @Nullable [] places;

    private int textsStart;

    /** @param content padded as {@link BitPacking} needs */
    DataPage(ParquetColumn column, ByteReader content, int firstRow, int rows, @Nullable Entries dictionary) {
        this.firstRow = firstRow;
        this.rows = rows;
        this.dictionary = dictionary;
        isText = column.isText();
        bytes = content.array();
        values = rows;
        if (column.optional()) {
            readPresence(content);
        }
        valuesStart = content.position();
    }

    boolean has(int row) {
        return row >= firstRow && row - firstRow < rows;
    }

    boolean hasNulls() {
        return valueOfRow != null;
    }

    boolean isNull(int row) {
        return valueOf(row) == NULL;
    }

    int endRow() {
        return firstRow + rows;
    }

    long integer(int row) {
        if (dictionary != null) {
            return dictionary.code(places()[valueOf(row)]);
        }
        if (numbers == null || valueOf(row) < numbers.index()) {
            numbers = new DeltaReader(bytes, valuesStart);
        }
        return numbers.advanceTo(valueOf(row));
    }

    String string(int row) {
        return dictionary instanceof Dictionary texts
                ? texts.string((int) places()[valueOf(row)])
                : text(row, (utf8, offset, length) -> new String(utf8, offset, length, UTF_8));
    }

    <T> T text(int row, Text<T> as) {
        long[] places = places();
        int value = valueOf(row);
        if (dictionary instanceof Dictionary texts) {
            return texts.text((int) places[value], as);
        }
        int start = value == 0 ? textsStart : (int) places[value - 1];
        return as.of(bytes, start, (int) places[value] - start);
    }

    /** Gives the values that are not null, a text as its {@link Digests#code}, and tells how many they are. */
    int readCodes(long[] into) {
        if (dictionary != null) {
            readPlaces(into);
            for (int value = 0; value < values; value++) {
                into[value] = dictionary.code(into[value]);
            }
        } else if (!isText) {
            readNumbers(into);
        } else {
            readPlaces(into);
            for (int value = 0, start = textsStart; value < values; value++) {
                int end = (int) into[value];
                into[value] = Digests.code(bytes, start, end - start);
                start = end;
            }
        }
        return values;
    }

    private long[] places() {
        if (places == null) {
            places = readPlaces(new long[values]);
        }
        return places;
    }

    private int valueOf(int row) {
        return valueOfRow == null ? row - firstRow : valueOfRow[row - firstRow];
    }

    /** Tells where they end. */
    private int readNumbers(long[] into) {
        DeltaReader all = new DeltaReader(bytes, valuesStart);
        if (all.count() != values) {
            throw new IllegalArgumentException("a page has " + all.count() + " values for " + values + " rows");
        }
        all.readAll(into);
        return all.end();
    }

    /** Without a dictionary, a text page is its values' lengths, followed by all their bytes. */
    private long[] readPlaces(long[] into) {
        if (dictionary != null) {
            RunLengths.read(new ByteReader(bytes, valuesStart + 1, bytes.length), bytes[valuesStart], into, values);
            return into;
        }
        textsStart = readNumbers(into);
        long end = textsStart;
        for (int value = 0; value < values; value++) {
            end += into[value];
            into[value] = end;
        }
        return into;
    }

    private void readPresence(ByteReader content) {
        int start = content.position() + Integer.BYTES;
        content.seek(start + (int) BitPacking.valueAt(bytes, (long) content.position() * Byte.SIZE, Integer.SIZE));
        if (RunLengths.isAllOnes(new ByteReader(bytes, start, content.position()), rows)) {
            return;
        }
        long[] presence = new long[rows];
        RunLengths.read(new ByteReader(bytes, start, content.position()), 1, presence, rows);
        values = 0;
        valueOfRow = new int[rows];
        Arrays.setAll(valueOfRow, row -> presence[row] == 0 ? NULL : values++);
    }
}
