package clickledger.storage.archive;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/**
 * Builds a flat Parquet file in memory, from parquet-java's encoders and metadata classes. Its own file writer needs
 * Hadoop's classes. Equal rows give equal bytes.
 */
final class ParquetWriter implements AutoCloseable {
    private static final int ZSTD_LEVEL = 1;

    // Random hex digits are full of short matches that cost time and save nothing.
    private static final int ZSTD_MIN_MATCH = 7;
    private static final int ZSTD_HASH_LOG = 10;

    private static final int PARQUET_VERSION = 2;

    private final ParquetLayout layout;
    private final int shortestPageRows;
    private final List<Column> schema;
    private final ZstdCompressCtx zstd = new ZstdCompressCtx()
            .setLevel(ZSTD_LEVEL)
            .setMinMatch(ZSTD_MIN_MATCH)
            .setHashLog(ZSTD_HASH_LOG);
    private final ColumnWriter[] columns;
    private final List<byte[]> parts = new ArrayList<>();
    private final List<ColumnWriter.Chunk> chunks = new ArrayList<>();
    private final List<RowGroup> groups = new ArrayList<>();
    private long sizeBytes;
    private int rows;

    ParquetWriter(ParquetLayout layout, List<Column> schema) {
        this.layout = layout;
        shortestPageRows = schema.stream().mapToInt(layout::pageRows).min().orElseThrow();
        this.schema = schema;
        columns = schema.stream().map(column -> new ColumnWriter(column, zstd)).toArray(ColumnWriter[]::new);
        append(ParquetLayout.magic());
    }

    /** Add one value to each column, then call {@link #endRow}. */
    ColumnWriter column(int index) {
        return columns[index];
    }

    void endRow() {
        if ((++rows & (shortestPageRows - 1)) == 0) {
            endPages(false);
            if (rows % ParquetLayout.GROUP_ROWS == 0) {
                endGroup(ParquetLayout.GROUP_ROWS);
            }
        }
    }

    int rows() {
        return rows;
    }

    /** The whole file, in pieces. */
    List<byte[]> finish() {
        endPages(true);
        if (rows % ParquetLayout.GROUP_ROWS != 0) {
            endGroup(rows % ParquetLayout.GROUP_ROWS);
        }
        try {
            appendOffsetIndexes();
            appendFooter();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return parts;
    }

    @Override
    public void close() {
        zstd.close();
    }

    /** Ends the pages that are full, or at the end of the file those that are begun. */
    private void endPages(boolean atEnd) {
        try {
            for (int column = 0; column < columns.length; column++) {
                int pageRows = layout.pageRows(schema.get(column));
                if ((rows % pageRows != 0) == atEnd) {
                    columns[column].endPage(atEnd ? rows % pageRows : pageRows);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void endGroup(int groupRows) {
        List<ColumnChunk> metadata = new ArrayList<>();
        long uncompressedBytes = 0;
        for (ColumnWriter column : columns) {
            ColumnWriter.Chunk chunk = column.endChunk(sizeBytes);
            append(chunk.pages());
            chunks.add(chunk);
            metadata.add(chunk.metadata());
            uncompressedBytes += chunk.metadata().getMeta_data().getTotal_uncompressed_size();
        }
        groups.add(new RowGroup(metadata, uncompressedBytes, groupRows));
    }

    private void appendOffsetIndexes() throws IOException {
        ByteArrayOutputStream indexes = new ByteArrayOutputStream();
        for (ColumnWriter.Chunk chunk : chunks) {
            int start = indexes.size();
            Util.writeOffsetIndex(chunk.index(), indexes);
            chunk.metadata().setOffset_index_offset(sizeBytes + start).setOffset_index_length(indexes.size() - start);
        }
        append(indexes.toByteArray());
    }

    private void appendFooter() throws IOException {
        List<SchemaElement> elements = new ArrayList<>();
        elements.add(new SchemaElement("row").setNum_children(schema.size()));
        schema.forEach(column -> elements.add(column.schemaElement()));
        FileMetaData metadata = new FileMetaData(PARQUET_VERSION, elements, rows, groups).setCreated_by("clickledger");
        metadata.addToKey_value_metadata(new KeyValue(ParquetLayout.FORMAT_KEY).setValue(layout.format()));
        schema.forEach(_ -> metadata.addToColumn_orders(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(metadata, footer);
        append(footer.toByteArray());
        append(ByteBuffer.allocate(2 * Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(footer.size())
                .put(ParquetLayout.magic())
                .array());
    }

    private void append(byte[] part) {
        parts.add(part);
        sizeBytes += part.length;
    }
}
