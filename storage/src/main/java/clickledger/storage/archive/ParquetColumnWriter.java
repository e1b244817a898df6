package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/**
 * Gathers a page of one column's values, encodes them all at once, and joins the pages into one chunk per row group.
 * Each kind of column has a subclass.
 */
abstract class ParquetColumnWriter {
    /** A column's pages in one row group, with the metadata that finds them in the file. */
    record Chunk(List<byte[]> pages, ColumnChunk metadata, byte[] offsetIndex) {}

    /** The longest list whose length Thrift puts in the byte of its elements' type. */
    private static final int SHORT_LIST = 14;

    final ParquetColumn column;
    final int pageRows;

    /** One for each of the page's rows that isn't null: the value, a text's length, or its entry in a dictionary. */
    final long[] numbers;

    int count;

    private final PageEncoder encoder;
    private final DeltaWriter deltas = new DeltaWriter();

    /** For each row of the page, 0 if it is null and otherwise 1. */
    private final long[] presence;

    private final ByteWriter dictionaryPage = new ByteWriter(0);
    private final ByteWriter pages = new ByteWriter(0);
    private final IntArrayList pageSizes = new IntArrayList();
    private int pageNulls;
    private int groupNulls;
    private int groupRows;
    private long savedBytes;

    ParquetColumnWriter(ParquetColumn column, int pageRows, PageEncoder encoder) {
        this.column = column;
        this.pageRows = pageRows;
        this.encoder = encoder;
        numbers = new long[pageRows + RunLengths.GROUP_VALUES];
        presence = new long[column.optional() ? numbers.length : 0];
        Arrays.fill(presence, 1);
    }

    /** Appends the page's values to its content, and tells how it has encoded them. */
    abstract Encoding writeValues(ByteWriter content);

    /** Adds to the chunk what only the subclass knows, and forgets it. */
    abstract void endGroup(Statistics statistics);

    final void addNull() {
        if (!column.optional()) {
            throw new IllegalArgumentException(column.name() + " needs a value");
        }
        presence[count + pageNulls++] = 0;
    }

    void endPage(int rows) {
        writePage(rows);
    }

    final void writePage(int rows) {
        ByteWriter content = encoder.begin();
        if (column.optional()) {
            int lengthAt = content.extend(Integer.BYTES);
            RunLengths.write(presence, rows, 1, content);
            littleEndian(content.array()).putInt(lengthAt, content.size() - Integer.BYTES);
            Arrays.fill(presence, 1);
            groupNulls += pageNulls;
            pageNulls = 0;
        }
        Encoding encoding = writeValues(content);
        count = 0;
        addPage(encoding, rows, content.size(), compress(content));
    }

    /** What is stored of the page that the encoder holds. */
    ByteWriter compress(ByteWriter content) {
        return column.codec() == CompressionCodec.ZSTD ? encoder.compress() : content;
    }

    final void writeDeltas(ByteWriter content) {
        deltas.write(numbers, count, content);
    }

    /** The page's numbers are entries of a dictionary. */
    final Encoding writeEntries(int width, ByteWriter content) {
        content.writeByte(width);
        RunLengths.write(numbers, count, width, content);
        return Encoding.RLE_DICTIONARY;
    }

    final void addPage(Encoding encoding, int rows, int contentBytes, ByteWriter stored) {
        int start = pages.size();
        append(encoding, rows, contentBytes, stored, pages);
        pageSizes.add(pages.size() - start);
        groupRows += rows;
    }

    final void addDictionary(int entries, ByteWriter values) {
        ByteWriter content = encoder.begin();
        content.write(values.array(), 0, values.size());
        append(Encoding.PLAIN, entries, content.size(), compress(content), dictionaryPage);
    }

    /** Ends the row group, whose pages of this column will lie at {@code fileOffset}. */
    final Chunk endChunk(long fileOffset) {
        Statistics statistics = new Statistics().setNull_count(groupNulls);
        endGroup(statistics);
        long dataOffset = fileOffset + dictionaryPage.size();
        Chunk chunk = new Chunk(
                List.of(dictionaryPage.toArray(), pages.toArray()),
                new ColumnChunk(0).setMeta_data(metadata(fileOffset, dataOffset).setStatistics(statistics)),
                offsetIndex(dataOffset));
        dictionaryPage.truncate(0);
        pages.truncate(0);
        pageSizes.clear();
        groupRows = 0;
        groupNulls = 0;
        savedBytes = 0;
        return chunk;
    }

    static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private void append(Encoding encoding, int values, int contentBytes, ByteWriter stored, ByteWriter into) {
        int checksum = ParquetLayout.pageChecksum(stored.array(), 0, stored.size());
        new PageHeader(encoding, values, contentBytes, stored.size(), checksum).write(into);
        into.write(stored.array(), 0, stored.size());
        savedBytes += contentBytes - stored.size();
    }

    private ColumnMetaData metadata(long fileOffset, long dataOffset) {
        long storedBytes = dataOffset - fileOffset + pages.size();
        ColumnMetaData metadata = new ColumnMetaData(
                column.type(),
                new ArrayList<>(List.of(Encoding.RLE, column.encoding())),
                List.of(column.name()),
                column.codec(),
                groupRows,
                storedBytes + savedBytes,
                storedBytes,
                dataOffset);
        if (dataOffset > fileOffset) {
            metadata.getEncodings().addAll(List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY));
            metadata.setDictionary_page_offset(fileOffset);
        }
        return metadata;
    }

    /** A list of each page's offset, size and first row. It is written by hand, as {@link PageHeader} is. */
    private byte[] offsetIndex(long dataOffset) {
        ByteWriter out = new ByteWriter(16 * pageSizes.size());
        out.writeByte(PageHeader.NEXT_LIST);
        out.writeByte(Math.min(pageSizes.size(), SHORT_LIST + 1) << 4 | PageHeader.STRUCT);
        if (pageSizes.size() > SHORT_LIST) {
            out.writeUnsigned(pageSizes.size());
        }
        long offset = dataOffset;
        for (int page = 0; page < pageSizes.size(); page++) {
            PageHeader.writeField(out, PageHeader.NEXT_LONG, offset);
            PageHeader.writeField(out, PageHeader.NEXT_INT, pageSizes.getInt(page));
            PageHeader.writeField(out, PageHeader.NEXT_LONG, (long) page * pageRows);
            out.writeByte(PageHeader.END_OF_STRUCT);
            offset += pageSizes.getInt(page);
        }
        out.writeByte(PageHeader.END_OF_STRUCT);
        return out.toArray();
    }
}
