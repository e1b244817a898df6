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
 * Builds a flat Parquet file in memory, with parquet-java's classes for the footer. Its own file writer needs
 * Hadoop's classes. Equal rows give equal bytes.
 */
final class ParquetWriter implements AutoCloseable {
    private static final int PARQUET_VERSION = 2;

    private final ParquetLayout layout;
    private final int shortestPageRows;
    private final List<ParquetColumn> schema;
    private final PageEncoder encoder = new PageEncoder();
    private final ParquetColumnWriter[] columns;
    private final List<byte[]> parts = new ArrayList<>();
    private final List<ParquetColumnWriter.Chunk> chunks = new ArrayList<>();
    private final List<RowGroup> groups = new ArrayList<>();
    private long sizeBytes;
    private int rows;

    ParquetWriter(ParquetLayout layout, List<ParquetColumn> schema) {
        this.layout = layout;
        shortestPageRows = schema.stream().mapToInt(layout::pageRows).min().orElseThrow();
        this.schema = schema;
        columns = schema.stream().map(this::writerOf).toArray(ParquetColumnWriter[]::new);
        append(ParquetLayout.magic());
    }

    /** Add as many values to each column, then call {@link #endRows}. */
    IntegerWriter integers(int column) {
        return (IntegerWriter) columns[column];
    }

    TextWriter texts(int column) {
        return (TextWriter) columns[column];
    }

    IdWriter ids(int column) {
        return (IdWriter) columns[column];
    }

    boolean has(int column) {
        return column < columns.length;
    }

    /** How many rows may be added before the next {@link #endRows}. */
    int roomInPages() {
        return shortestPageRows - (rows & (shortestPageRows - 1));
    }

    void endRows(int added) {
        rows += added;
        if ((rows & (shortestPageRows - 1)) == 0) {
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
        for (ParquetColumnWriter.Chunk chunk : chunks) {
            chunk.metadata().setOffset_index_offset(sizeBytes).setOffset_index_length(chunk.offsetIndex().length);
            append(chunk.offsetIndex());
        }
        try {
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

    private ParquetColumnWriter writerOf(ParquetColumn column) {
        int pageRows = layout.pageRows(column);
        return switch (column.kind()) {
            case INTEGER, NUMBER_ID ->
                layout.hasDictionary(column)
                        ? new NumberIdWriter(column, pageRows, encoder)
                        : new IntegerWriter(column, pageRows, encoder);
            case KEY -> new IdWriter(column, layout, encoder);
            case TEXT, LABEL ->
                layout.hasDictionary(column)
                        ? new LabelWriter(column, pageRows, encoder)
                        : new TextWriter(column, pageRows, encoder);
        };
    }

    /** Ends the pages that are full, or at the end of the file those that are begun. */
    private void endPages(boolean atEnd) {
        for (ParquetColumnWriter column : columns) {
            int pageRows = column.pageRows;
            if ((rows % pageRows != 0) == atEnd) {
                column.endPage(atEnd ? rows % pageRows : pageRows);
            }
        }
    }

    private void endGroup(int groupRows) {
        List<ColumnChunk> metadata = new ArrayList<>();
        long uncompressedBytes = 0;
        for (ParquetColumnWriter column : columns) {
            ParquetColumnWriter.Chunk chunk = column.endChunk(sizeBytes);
            chunk.pages().forEach(this::append);
            chunks.add(chunk);
            metadata.add(chunk.metadata());
            uncompressedBytes += chunk.metadata().getMeta_data().getTotal_uncompressed_size();
        }
        groups.add(new RowGroup(metadata, uncompressedBytes, groupRows));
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
