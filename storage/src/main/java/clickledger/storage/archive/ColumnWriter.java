package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.ByteWriter;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridValuesWriter;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Encodes one column's values into pages, and its pages into one chunk per row group. */
final class ColumnWriter {
    /** A column's pages in one row group, with the metadata that finds them in the file. */
    record Chunk(byte[] pages, ColumnChunk metadata, OffsetIndex index) {}

    private static final int SLAB_BYTES = 256;
    private static final int USUAL_PAGE_BYTES = 8 * 1024;

    private final Column column;
    private final ZstdCompressCtx zstd;
    private final ValuesWriter presence =
            new RunLengthBitPackingHybridValuesWriter(1, SLAB_BYTES, USUAL_PAGE_BYTES, new HeapByteBufferAllocator());
    private final ValuesWriter numbers;
    private final ByteWriter text = new ByteWriter(SLAB_BYTES);
    private final ByteArrayOutputStream page = new ByteArrayOutputStream();
    private final ByteArrayOutputStream pages = new ByteArrayOutputStream();
    private List<PageLocation> locations = new ArrayList<>();
    private int groupRows;
    private int nulls;
    private long uncompressedBytes;
    private long min = Long.MAX_VALUE;
    private long max = Long.MIN_VALUE;

    ColumnWriter(Column column, ZstdCompressCtx zstd) {
        this.column = column;
        this.zstd = zstd;
        HeapByteBufferAllocator heap = new HeapByteBufferAllocator();
        // A text page is its values' lengths, followed by all their bytes.
        numbers = column.text()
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
        numbers.writeInteger(length);
        text.write(utf8, offset, length);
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
        page.reset();
        if (column.optional()) {
            presence.getBytes().writeAllTo(page);
            presence.reset();
        }
        numbers.getBytes().writeAllTo(page);
        numbers.reset();
        page.write(text.array(), 0, text.size());
        text.truncate(0);

        byte[] compressed =
                column.codec() == CompressionCodec.ZSTD ? zstd.compress(page.toByteArray()) : page.toByteArray();
        int start = pages.size();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, page.size(), compressed.length)
                        .setCrc(ParquetLayout.pageChecksum(compressed, 0, compressed.length))
                        .setData_page_header(new DataPageHeader(rows, column.encoding(), Encoding.RLE, Encoding.RLE)),
                pages);
        uncompressedBytes += pages.size() - start + page.size();
        pages.write(compressed);
        locations.add(new PageLocation(start, pages.size() - start, groupRows));
        groupRows += rows;
    }

    /** Ends the row group, whose pages of this column will lie at {@code fileOffset}. */
    Chunk endChunk(long fileOffset) {
        Statistics statistics = new Statistics().setNull_count(nulls);
        if (min <= max) {
            statistics.setMin_value(plain(min)).setMax_value(plain(max));
        }
        ColumnMetaData metadata = new ColumnMetaData(
                        column.type(),
                        List.of(Encoding.RLE, column.encoding()),
                        List.of(column.name()),
                        column.codec(),
                        groupRows,
                        uncompressedBytes,
                        pages.size(),
                        fileOffset)
                .setStatistics(statistics);
        locations.forEach(location -> location.setOffset(fileOffset + location.getOffset()));
        Chunk chunk =
                new Chunk(pages.toByteArray(), new ColumnChunk(0).setMeta_data(metadata), new OffsetIndex(locations));
        pages.reset();
        locations = new ArrayList<>();
        groupRows = 0;
        nulls = 0;
        uncompressedBytes = 0;
        min = Long.MAX_VALUE;
        max = Long.MIN_VALUE;
        return chunk;
    }

    private static byte[] plain(long value) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(value)
                .array();
    }
}
