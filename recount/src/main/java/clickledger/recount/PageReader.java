package clickledger.recount;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.column.values.deltalengthbytearray.DeltaLengthByteArrayValuesReader;
import org.apache.parquet.column.values.plain.BinaryPlainValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridValuesReader;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/**
 * Reads single values of an archive file, where DuckDB would read a whole row group. It shares no code with the fast
 * path's reader: parquet-java decodes the pages. Each page's CRC-32 is checked. Rows must be asked for in rising order.
 */
public final class PageReader implements AutoCloseable {
    private static final int TRAILER_BYTES = 8;

    /** In a dictionary of integers, the last of so many entries holds their number among such pieces, above their CRC-32. */
    private static final int PIECE_ENTRIES = 128;

    private final String name;
    private final RandomAccessFile file;
    private final Map<String, Column> columns = new HashMap<>();
    private @Nullable FileMetaData footer;

    PageReader(String name, Path path) {
        this.name = name;
        try {
            file = new RandomAccessFile(path.toFile(), "r");
        } catch (IOException e) {
            throw broken(e);
        }
    }

    /** Whether the footer of any Parquet file points to a page index, of which DuckDB tells nothing. */
    public static boolean hasPageIndex(String name, Path path) {
        try (PageReader reader = new PageReader(name, path)) {
            try {
                return reader.readFooter().getRow_groups().stream()
                        .flatMap(group -> group.getColumns().stream())
                        .anyMatch(chunk -> chunk.isSetColumn_index_offset() || chunk.isSetOffset_index_offset());
            } catch (IOException | RuntimeException e) {
                throw reader.broken(e);
            }
        }
    }

    boolean hasColumn(String column) {
        try {
            footer = footer == null ? readFooter() : footer;
            return columns.containsKey(column);
        } catch (IOException | RuntimeException e) {
            throw broken(e);
        }
    }

    /** A {@code Long} or a {@code String}. A column that the file lacks is null throughout. */
    @Nullable
    Object value(String column, long row) {
        try {
            if (footer == null) {
                footer = readFooter();
            }
            Column reader = columns.get(column);
            return reader == null ? null : reader.value(footer.getRow_groups(), row);
        } catch (IOException | RuntimeException e) {
            // The footer has no checksum, so damage there can end in any exception.
            throw broken(e);
        }
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw broken(e);
        }
    }

    private FileMetaData readFooter() throws IOException {
        long trailerAt = file.length() - TRAILER_BYTES;
        int bytes = ByteBuffer.wrap(read(trailerAt, Integer.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
        FileMetaData read = Util.readFileMetaData(new ByteArrayInputStream(read(trailerAt - bytes, bytes)));
        List<SchemaElement> schema = read.getSchema();
        // A column whose name is damaged would pass for one that the file lacks.
        List<List<String>> paths =
                schema.stream().skip(1).map(column -> List.of(column.getName())).toList();
        for (RowGroup group : read.getRow_groups()) {
            require(
                    paths.equals(group.getColumns().stream()
                            .map(chunk -> chunk.getMeta_data().getPath_in_schema())
                            .toList()),
                    "its row groups have other columns than its schema");
        }
        for (int i = 1; i < schema.size(); i++) {
            columns.put(schema.get(i).getName(), new Column(i - 1, schema.get(i)));
        }
        return read;
    }

    private byte[] read(long offset, int length) throws IOException {
        require(offset >= 0 && length >= 0 && offset + length <= file.length(), "an offset lies outside it");
        byte[] bytes = new byte[length];
        file.seek(offset);
        file.readFully(bytes);
        RecountProgress.step(RecountProgress.PAGE);
        return bytes;
    }

    private static void require(boolean sound, String otherwise) throws IOException {
        if (!sound) {
            throw new IOException(otherwise);
        }
    }

    private BrokenArchiveException broken(Exception cause) {
        return new BrokenArchiveException(name, "can't be read: " + cause.getMessage());
    }

    /** Gives the numbers of a page's entries in its dictionary. */
    private static final class EntryReader extends ValuesReader {
        private RunLengthBitPackingHybridDecoder decoder =
                new RunLengthBitPackingHybridDecoder(0, InputStream.nullInputStream());

        @Override
        public void initFromPage(int rows, ByteBufferInputStream data) throws IOException {
            decoder = new RunLengthBitPackingHybridDecoder(data.read(), data);
        }

        @Override
        public int readInteger() {
            try {
                return decoder.readInt();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void skip() {
            readInteger();
        }
    }

    /** One column, which stands before a row of one of its pages. */
    private final class Column {
        private final int number;
        private final SchemaElement schema;
        private final boolean isText;
        private int nextGroup;
        private long groupStart;
        private long groupEnd;
        private boolean compressed;
        private long dictionaryOffset;
        private boolean hasEntries;
        private final List<Binary> texts = new ArrayList<>();
        private List<PageLocation> pages = List.of();
        private int page;
        private long nextRow;
        private long pageEnd;
        private ValuesReader values = new DeltaBinaryPackingValuesReader();
        private @Nullable ValuesReader presence;

        Column(int number, SchemaElement schema) {
            this.number = number;
            this.schema = schema;
            this.isText = schema.getType() == Type.BYTE_ARRAY;
        }

        @Nullable
        Object value(List<RowGroup> groups, long row) throws IOException {
            if (row >= groupEnd) {
                openGroup(groups, row);
            }
            if (row >= pageEnd) {
                openPage(row);
            }
            require(row >= nextRow, "row " + row + " was asked for after a later one");
            int skipped = 0;
            for (; nextRow < row; nextRow++) {
                skipped += isPresent() ? 1 : 0;
            }
            values.skip(skipped);
            nextRow++;
            if (!isPresent()) {
                return null;
            }
            if (hasEntries) {
                return isText ? text(values.readInteger()) : Long.valueOf(entry(values.readInteger()));
            }
            return isText ? values.readBytes().toStringUsingUTF8() : Long.valueOf(values.readLong());
        }

        /** A dictionary of texts is small, and is read whole. */
        private String text(int entry) throws IOException {
            if (texts.isEmpty()) {
                InputStream in = new ByteArrayInputStream(
                        read(dictionaryOffset, Math.toIntExact(pages.getFirst().getOffset() - dictionaryOffset)));
                PageHeader header = Util.readPageHeader(in);
                int entries = header.getDictionary_page_header().getNum_values();
                ValuesReader plain = new BinaryPlainValuesReader();
                plain.initFromPage(entries, content(header, in));
                while (texts.size() < entries) {
                    texts.add(plain.readBytes());
                }
            }
            return texts.get(entry).toStringUsingUTF8();
        }

        private ByteBufferInputStream content(PageHeader header, InputStream rest) throws IOException {
            byte[] content = rest.readAllBytes();
            CRC32 crc = new CRC32();
            crc.update(content);
            require((int) crc.getValue() == header.getCrc(), "a page fails its checksum");
            return ByteBufferInputStream.wrap(ByteBuffer.wrap(compressed ? Zstd.decompress(content) : content));
        }

        /** The dictionary is whole pieces behind a short header, and ends where the pages begin. */
        private long entry(int entry) throws IOException {
            int pieceBytes = PIECE_ENTRIES * Long.BYTES;
            long end = pages.getFirst().getOffset();
            long place = entry / PIECE_ENTRIES;
            long offset = dictionaryOffset + (end - dictionaryOffset) % pieceBytes + place * pieceBytes;
            require(offset < end, "a row has an entry that its dictionary lacks");
            ByteBuffer piece = ByteBuffer.wrap(read(offset, pieceBytes)).order(ByteOrder.LITTLE_ENDIAN);
            CRC32 crc = new CRC32();
            crc.update(piece.array(), 0, pieceBytes - Long.BYTES);
            require(
                    piece.getLong(pieceBytes - Long.BYTES) == (Long.MIN_VALUE | place << Integer.SIZE | crc.getValue()),
                    "a piece of a dictionary fails its checksum");
            return piece.getLong(entry % PIECE_ENTRIES * Long.BYTES);
        }

        private boolean isPresent() {
            return presence == null || presence.readInteger() == 1;
        }

        private void openGroup(List<RowGroup> groups, long row) throws IOException {
            while (row >= groupEnd) {
                groupStart = groupEnd;
                groupEnd += groups.get(nextGroup++).getNum_rows();
            }
            ColumnChunk chunk = groups.get(nextGroup - 1).getColumns().get(number);
            compressed = chunk.getMeta_data().getCodec() == CompressionCodec.ZSTD;
            dictionaryOffset = chunk.getMeta_data().getDictionary_page_offset();
            pages = Util.readOffsetIndex(new ByteArrayInputStream(
                            read(chunk.getOffset_index_offset(), chunk.getOffset_index_length())))
                    .getPage_locations();
            page = 0;
            texts.clear();
            // A wrong offset might lead to another sound page.
            long offset = chunk.getMeta_data().getData_page_offset();
            for (PageLocation location : pages) {
                require(location.getOffset() == offset, "its offset index has a gap");
                offset += location.getCompressed_page_size();
            }
        }

        private void openPage(long row) throws IOException {
            while (firstRowOf(page + 1) <= row) {
                page++;
            }
            nextRow = firstRowOf(page);
            pageEnd = firstRowOf(page + 1);
            byte[] stored = read(pages.get(page).getOffset(), pages.get(page).getCompressed_page_size());
            ByteArrayInputStream in = new ByteArrayInputStream(stored);
            PageHeader header = Util.readPageHeader(in);
            ByteBufferInputStream data = content(header, in);
            int rows = header.getData_page_header().getNum_values();
            require(rows == pageEnd - nextRow, "a page has other rows than its offset index says");
            Encoding encoding = header.getData_page_header().getEncoding();
            hasEntries = dictionaryOffset != 0 && encoding == Encoding.RLE_DICTIONARY;
            require(
                    hasEntries
                            || encoding == (isText ? Encoding.DELTA_LENGTH_BYTE_ARRAY : Encoding.DELTA_BINARY_PACKED),
                    "a page has a strange encoding");
            if (schema.getRepetition_type() == FieldRepetitionType.OPTIONAL) {
                presence = new RunLengthBitPackingHybridValuesReader(1);
                presence.initFromPage(rows, data);
            }
            values = hasEntries
                    ? new EntryReader()
                    : isText ? new DeltaLengthByteArrayValuesReader() : new DeltaBinaryPackingValuesReader();
            values.initFromPage(rows, data);
        }

        private long firstRowOf(int pageNumber) {
            return pageNumber == pages.size()
                    ? groupEnd
                    : groupStart + pages.get(pageNumber).getFirst_row_index();
        }
    }
}
