package clickledger.storage.archive;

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
    private static final int PARQUET_VERSION = 2;

    private final ParquetLayout layout;
    private final int shortestPageRows;
    private final List<Column> schema;
    private final PageEncoder encoder = new PageEncoder();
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
        columns = schema.stream()
                .map(column -> new ColumnWriter(column, layout.hasDictionary(column), encoder))
                .toArray(ColumnWriter[]::new);
        append(ParquetLayout.magic());
    }

    /** Add one value to each column, then call {@link #endRow}. */
    ColumnWriter column(int index) {
        return columns[index];
    }

    boolean has(int column) {
        return column < columns.length;
    }

    void endRow() {
        if ((++rows & (shortestPageRows - 1)) == 0) {
            try {
                endPages(false);
                if (rows % ParquetLayout.GROUP_ROWS == 0) {
                    endGroup(ParquetLayout.GROUP_ROWS);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    int rows() {
        return rows;
    }

    /** The whole file, in pieces. */
    List<byte[]> finish() {
        try {
            endPages(true);
            if (rows % ParquetLayout.GROUP_ROWS != 0) {
                endGroup(rows % ParquetLayout.GROUP_ROWS);
            }
            appendOffsetIndexes();
            appendFooter();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return parts;
    }

    @Override
    public void close() {
        encoder.close();
    }

    /** Ends the pages that are full, or at the end of the file those that are begun. */
    private void endPages(boolean atEnd) throws IOException {
        for (int column = 0; column < columns.length; column++) {
            int pageRows = layout.pageRows(schema.get(column));
            if ((rows % pageRows != 0) == atEnd) {
                columns[column].endPage(atEnd ? rows % pageRows : pageRows);
            }
        }
    }

    private void endGroup(int groupRows) throws IOException {
        List<ColumnChunk> metadata = new ArrayList<>();
        long uncompressedBytes = 0;
        for (ColumnWriter column : columns) {
            ColumnWriter.Chunk chunk = column.endChunk(sizeBytes);
            chunk.pages().forEach(this::append);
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
