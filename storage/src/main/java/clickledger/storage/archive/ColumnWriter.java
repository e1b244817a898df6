package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.ByteWriter;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.apache.parquet.column.values.dictionary.DictionaryValuesWriter;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridValuesWriter;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/** Encodes one column's values into pages, and its pages into one chunk per row group. */
final class ColumnWriter {
    /** A column's pages in one row group, with the metadata that finds them in the file. */
    record Chunk(List<byte[]> pages, ColumnChunk metadata, OffsetIndex index) {}

    private static final int SLAB_BYTES = 256;
    private static final int USUAL_PAGE_BYTES = 8 * 1024;

    /** Once a dictionary is larger, the chunk's further pages do without it. Reading one row decodes it all. */
    private static final int DICTIONARY_BYTES = 64 * 1024;

    /** The library refuses to write a larger one. The last page adds at most 1,024 texts of a few hundred bytes. */
    private static final int MAX_DICTIONARY_BYTES = 2 << 20;

    private final Column column;
    private final boolean hasDictionary;
    private final PageEncoder encoder;
    private final HeapByteBufferAllocator heap = new HeapByteBufferAllocator();
    private final ValuesWriter presence =
            new RunLengthBitPackingHybridValuesWriter(1, SLAB_BYTES, USUAL_PAGE_BYTES, heap);
    private final ValuesWriter numbers;
    private final ByteWriter text = new ByteWriter(SLAB_BYTES);
    private final FastByteArrayOutputStream pages = new FastByteArrayOutputStream();

    private DictionaryValuesWriter dictionary = newDictionary();
    private boolean usingDictionary;
    private List<PageLocation> locations = new ArrayList<>();
    private int groupRows;
    private int nulls;
    private long savedBytes;
    private long min = Long.MAX_VALUE;
    private long max = Long.MIN_VALUE;

    ColumnWriter(Column column, boolean hasDictionary, PageEncoder encoder) {
        this.column = column;
        this.hasDictionary = hasDictionary;
        this.encoder = encoder;
        usingDictionary = hasDictionary;
        // A text page is its values' lengths, followed by all their bytes.
        numbers = column.isText()
                ? new DeltaBinaryPackingValuesWriterForInteger(SLAB_BYTES, USUAL_PAGE_BYTES, heap)
                : new DeltaBinaryPackingValuesWriterForLong(SLAB_BYTES, USUAL_PAGE_BYTES, heap);
    }

    void add(long value) {
        markPresent();
        numbers.writeLong(value);
        min = Math.min(min, value);
        max = Math.max(max, value);
    }

    void add(byte[] utf8, int offset, int length) {
        markPresent();
        if (usingDictionary) {
            dictionary.writeBytes(Binary.fromReusedByteArray(utf8, offset, length));
        } else {
            numbers.writeInteger(length);
            text.write(utf8, offset, length);
        }
    }

    void add(@Nullable String value) {
        if (value == null) {
            addNull();
        } else {
            byte[] utf8 = value.getBytes(UTF_8);
            add(utf8, 0, utf8.length);
        }
    }

    void addNull() {
        if (!column.optional()) {
            throw new IllegalArgumentException(column.name() + " needs a value");
        }
        presence.writeInteger(0);
        nulls++;
    }

    private void markPresent() {
        if (column.optional()) {
            presence.writeInteger(1);
        }
    }

    void endPage(int rows) throws IOException {
        OutputStream content = encoder.begin();
        if (column.optional()) {
            presence.getBytes().writeAllTo(content);
            presence.reset();
        }
        boolean fromDictionary = dictionary.getBufferedSize() > 0;
        ValuesWriter values = fromDictionary ? dictionary : numbers;
        values.getBytes().writeAllTo(content);
        values.reset();
        content.write(text.array(), 0, text.size());
        text.truncate(0);
        usingDictionary &= dictionary.getAllocatedSize() <= DICTIONARY_BYTES;

        int start = pages.length;
        Encoding encoding = fromDictionary ? Encoding.RLE_DICTIONARY : column.encoding();
        PageHeader header = new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(rows, encoding, Encoding.RLE, Encoding.RLE));
        savedBytes += encoder.end(header, column.codec(), pages);
        locations.add(new PageLocation(start, pages.length - start, groupRows));
        groupRows += rows;
    }

    /** Ends the row group, whose pages of this column will lie at {@code fileOffset}. */
    Chunk endChunk(long fileOffset) throws IOException {
        byte[] dictionaryPage = endDictionary();
        long dataOffset = fileOffset + dictionaryPage.length;
        locations.forEach(location -> location.setOffset(dataOffset + location.getOffset()));
        Chunk chunk = new Chunk(
                List.of(dictionaryPage, Arrays.copyOf(pages.array, pages.length)),
                new ColumnChunk(0).setMeta_data(metadata(fileOffset, dataOffset)),
                new OffsetIndex(locations));
        pages.reset();
        locations = new ArrayList<>();
        groupRows = 0;
        nulls = 0;
        savedBytes = 0;
        min = Long.MAX_VALUE;
        max = Long.MIN_VALUE;
        return chunk;
    }

    /** Empty if no page has used the dictionary. */
    private byte[] endDictionary() throws IOException {
        DictionaryPage entries = dictionary.toDictPageAndClose();
        dictionary = newDictionary();
        usingDictionary = hasDictionary;
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        if (entries != null) {
            entries.getBytes().writeAllTo(encoder.begin());
            PageHeader header = new PageHeader()
                    .setType(PageType.DICTIONARY_PAGE)
                    .setDictionary_page_header(new DictionaryPageHeader(entries.getDictionarySize(), Encoding.PLAIN));
            savedBytes += encoder.end(header, column.codec(), page);
        }
        return page.toByteArray();
    }

    private DictionaryValuesWriter newDictionary() {
        return new DictionaryValuesWriter.PlainBinaryDictionaryValuesWriter(
                MAX_DICTIONARY_BYTES,
                org.apache.parquet.column.Encoding.RLE_DICTIONARY,
                org.apache.parquet.column.Encoding.PLAIN,
                heap);
    }

    private ColumnMetaData metadata(long fileOffset, long dataOffset) {
        Statistics statistics = new Statistics().setNull_count(nulls);
        if (min <= max) {
            statistics.setMin_value(plain(min)).setMax_value(plain(max));
        }
        long storedBytes = dataOffset - fileOffset + pages.length;
        ColumnMetaData metadata = new ColumnMetaData(
                        column.type(),
                        new ArrayList<>(List.of(Encoding.RLE, column.encoding())),
                        List.of(column.name()),
                        column.codec(),
                        groupRows,
                        storedBytes + savedBytes,
                        storedBytes,
                        dataOffset)
                .setStatistics(statistics);
        if (dataOffset > fileOffset) {
            metadata.getEncodings().addAll(List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY));
            metadata.setDictionary_page_offset(fileOffset);
        }
        return metadata;
    }

    private static byte[] plain(long value) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(value)
                .array();
    }
}
