package clickledger.recount;

import static clickledger.recount.PageBytes.NESTED;
import static clickledger.recount.PageBytes.SLACK;
import static clickledger.recount.PageBytes.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * One column of a {@link FileCursor}, which holds one page at a time in arrays. A text is {@code values[i]} bytes of {@link #texts} from
 * {@code starts[i]}. It checks each page's CRC-32. Rows must be asked for in rising order.
 */
final class ColumnCursor {
    static final int MAX_PAGE_ROWS = 1024;

    /** The fields of a page's header. */
    private static final int PLAIN_BYTES = 2;

    private static final int STORED_BYTES = 3;
    private static final int CRC = 4;
    private static final int VALUES = NESTED + 1;
    private static final int ENCODING = NESTED + 2;

    private static final int MAX_READ_BYTES = 16 << 20;
    private static final int READ_AHEAD_BYTES = 128 << 10;

    final String name;
    final boolean isText;
    final long[] values = new long[MAX_PAGE_ROWS];
    final int[] starts;

    /** Their numbers in the dictionary, if the page {@link #hasEntries}. */
    final int[] entries = new int[MAX_PAGE_ROWS];

    byte[] texts = {};
    boolean hasEntries;
    boolean hasNulls;
    int dictionarySize;

    /** Each row group has its own dictionary. */
    int group = -1;

    /** The row after those that it holds. */
    int endRow;

    private final FileCursor file;
    private final int number;
    private final boolean optional;
    private final int[] present;
    private final long[] header = new long[2 * NESTED];
    private boolean compressed;
    private int firstRow;
    private int groupEnd;
    private int page;

    /** Both have one more, for the end. */
    private long[] pageOffsets = {};

    private int[] pageRows = {};
    private byte[] window = {};
    private long windowOffset;
    private long windowEnd;
    private byte[] plain = {};
    private long dictionaryOffset;
    private PageBytes dictionary = new PageBytes(plain, 0);
    private int[] dictionaryStarts = {};

    ColumnCursor(FileCursor file, int number, SchemaElement schema) {
        this.file = file;
        this.number = number;
        name = schema.getName();
        isText = schema.getType() == Type.BYTE_ARRAY;
        optional = schema.getRepetition_type() == FieldRepetitionType.OPTIONAL;
        require(isText || schema.getType() == Type.INT64, "a column has a strange type");
        starts = new int[isText ? MAX_PAGE_ROWS : 0];
        present = new int[optional ? MAX_PAGE_ROWS : 0];
    }

    /**
     * Gives the row's place in the arrays.
     *
     * @param lastRow it may leave the rows after this one undecoded
     */
    int seek(int row, int lastRow) {
        if (row >= endRow) {
            load(row, lastRow);
        }
        return row - firstRow;
    }

    boolean isNull(int place) {
        return hasNulls && present[place] == 0;
    }

    String text(int place) {
        return new String(texts, starts[place], (int) values[place], UTF_8);
    }

    private void load(int row, int lastRow) {
        if (row >= groupEnd) {
            openGroup(row);
        }
        while (pageRows[page + 1] <= row) {
            page++;
        }
        firstRow = pageRows[page];
        PageBytes content = content(pageOffsets[page], pageOffsets[page + 1]);
        require(header[VALUES] == pageRows[page + 1] - firstRow, "a page has other rows than its offset index says");
        hasEntries = header[ENCODING] == Encoding.RLE_DICTIONARY.getValue();
        // Texts begin after the last of their lengths.
        endRow = isText && !hasEntries ? pageRows[page + 1] : Math.min(pageRows[page + 1] - 1, lastRow) + 1;
        int rows = endRow - firstRow;
        int stored = optional ? readPresence(content, rows) : rows;
        if (hasEntries) {
            readEntries(content, stored);
        } else {
            readValues(content, stored);
        }
        hasNulls = stored < rows;
        for (int i = rows - 1, from = stored - 1; from >= 0 && from < i; i--) {
            values[i] = values[from];
            entries[i] = entries[from];
            if (isText) {
                starts[i] = starts[from];
            }
            from -= present[i];
        }
    }

    private int readPresence(PageBytes content, int rows) {
        int bytes = content.int32();
        int end = content.at + bytes;
        content.hybrid(1, present, rows);
        content.at = end;
        int stored = 0;
        for (int i = 0; i < rows; i++) {
            stored += present[i];
        }
        return stored;
    }

    private void readValues(PageBytes content, int count) {
        Encoding expected = isText ? Encoding.DELTA_LENGTH_BYTE_ARRAY : Encoding.DELTA_BINARY_PACKED;
        require(header[ENCODING] == expected.getValue(), "a page has a strange encoding");
        content.deltas(values, count);
        if (isText) {
            texts = content.bytes;
            for (int i = 0, start = content.at; i < count; i++) {
                starts[i] = start;
                start += (int) values[i];
            }
        }
    }

    private void readEntries(PageBytes content, int count) {
        content.hybrid(content.bytes[content.at++], entries, count);
        if (dictionarySize < 0) {
            readDictionary();
        }
        texts = dictionary.bytes;
        if (isText) {
            for (int i = 0; i < count; i++) {
                starts[i] = dictionaryStarts[entries[i]];
                values[i] = (long) dictionaryStarts[entries[i] + 1] - Integer.BYTES - starts[i];
            }
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = PageBytes.word(texts, dictionary.at + entries[i] * Long.BYTES);
            }
        }
    }

    /** It keeps the arrays that it is read into. */
    private void readDictionary() {
        dictionary = content(dictionaryOffset, pageOffsets[0]);
        window = new byte[0];
        windowEnd = 0;
        plain = window;
        dictionarySize = Math.toIntExact(header[VALUES]);
        require(dictionarySize <= header[PLAIN_BYTES], "a dictionary has too many entries");
        if (isText) {
            dictionaryStarts = new int[dictionarySize + 1];
            for (int entry = 0; entry <= dictionarySize; entry++) {
                int length = dictionary.int32();
                dictionaryStarts[entry] = dictionary.at;
                dictionary.at += length;
            }
        }
    }

    private void openGroup(int row) {
        List<RowGroup> groups = file.groups();
        int groupStart = groupEnd;
        while (row >= groupEnd) {
            groupStart = groupEnd;
            groupEnd += Math.toIntExact(groups.get(++group).getNum_rows());
        }
        ColumnChunk chunk = groups.get(group).getColumns().get(number);
        compressed = chunk.getMeta_data().getCodec() == CompressionCodec.ZSTD;
        dictionaryOffset = chunk.getMeta_data().getDictionary_page_offset();
        dictionarySize = -1;
        byte[] stored = buffer(new byte[0], chunk.getOffset_index_length());
        file.read(chunk.getOffset_index_offset(), stored, chunk.getOffset_index_length());
        PageBytes index = new PageBytes(stored, 0);
        int pages = index.list();
        require(pages < stored.length, "an offset index has too many pages");
        pageOffsets = new long[pages + 1];
        pageRows = new int[pages + 1];
        pageOffsets[0] = chunk.getMeta_data().getData_page_offset();
        for (int i = 0; i < pages; i++) {
            index.struct(header, 0);
            // A wrong offset might lead to another sound page.
            require(header[1] == pageOffsets[i], "its offset index has a gap");
            pageOffsets[i + 1] = header[1] + header[2];
            pageRows[i] = groupStart + Math.toIntExact(header[3]);
        }
        pageRows[pages] = groupEnd;
        page = 0;
    }

    private PageBytes content(long offset, long end) {
        if (offset < windowOffset || end > windowEnd) {
            windowOffset = offset;
            windowEnd = file.readsAhead()
                    ? Math.clamp(offset + READ_AHEAD_BYTES, end, pageOffsets[pageOffsets.length - 1])
                    : end;
            window = buffer(window, windowEnd - offset);
            file.read(offset, window, (int) (windowEnd - offset));
        }
        PageBytes stored = new PageBytes(window, (int) (offset - windowOffset));
        stored.struct(header, 0);
        int storedBytes = (int) header[STORED_BYTES];
        CRC32 crc = new CRC32();
        crc.update(window, stored.at, storedBytes);
        require((int) crc.getValue() == header[CRC], "a page fails its checksum");
        if (!compressed) {
            return stored;
        }
        plain = buffer(plain, header[PLAIN_BYTES]);
        file.decompress(window, stored.at, storedBytes, plain, (int) header[PLAIN_BYTES]);
        return new PageBytes(plain, 0);
    }

    /** A length that no checksum covers must not exhaust the heap. */
    private static byte[] buffer(byte[] old, long bytes) {
        require(bytes >= 0 && bytes <= MAX_READ_BYTES, "a page has a strange length");
        return old.length >= bytes + SLACK ? old : new byte[(int) (bytes + bytes / 8 + SLACK)];
    }
}
