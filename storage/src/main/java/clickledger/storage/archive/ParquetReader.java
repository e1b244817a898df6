package clickledger.storage.archive;

import clickledger.core.archive.ArchiveFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Reads single rows of a file that {@link ParquetWriter} wrote, through its offset index. Parquet has checksums for
 * page contents only, so metadata that doesn't parse or doesn't fit together counts as damage too.
 */
final class ParquetReader {
    private interface Parser<T> {
        T parse(ByteArrayInputStream in) throws IOException;
    }

    private static final int TRAILER_BYTES = 8;

    private final FileStore store;
    private final FileRef file;
    private final List<Column> schema;
    private final FileMetaData footer;
    private final OffsetIndex[] indexes;
    private final @Nullable Page[] pages;
    private final int rows;
    private int indexedGroup = -1;

    ParquetReader(FileStore store, ArchiveFile listed, List<Column> schema) {
        this.store = store;
        file = listed.ref();
        rows = listed.rows();
        pages = new Page[schema.size()];
        this.schema = schema;
        indexes = new OffsetIndex[schema.size()];
        long trailerAt = file.sizeBytes() - TRAILER_BYTES;
        int footerBytes = ByteBuffer.wrap(read(trailerAt, TRAILER_BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
        footer = parse(read(trailerAt - footerBytes, footerBytes), Util::readFileMetaData);
        checkFooter();
    }

    /** The column's page that holds the row. Each column's latest page is kept, so rising rows read a page once. */
    Page page(int column, int row) {
        Objects.checkIndex(row, rows);
        Page page = pages[column];
        if (page == null || row < page.firstRow() || row > page.lastRow()) {
            page = readPage(column, row - row % ParquetLayout.PAGE_ROWS);
            pages[column] = page;
        }
        return page;
    }

    boolean isNull(int column, int row) {
        return page(column, row).isNull(row);
    }

    long integer(int column, int row) {
        return page(column, row).integer(row);
    }

    String text(int column, int row) {
        return page(column, row).text(row);
    }

    @Nullable
    String textOrNull(int column, int row) {
        return isNull(column, row) ? null : text(column, row);
    }

    private void checkFooter() {
        check(footer.getKey_value_metadataSize() == 1, "it has no format number");
        String format = footer.getKey_value_metadata().getFirst().getValue();
        check(
                Integer.toString(ParquetLayout.FORMAT).equals(format),
                "it has archive format " + format + ", and this version reads only " + ParquetLayout.FORMAT);
        check(
                footer.getRow_groupsSize() == Math.ceilDiv(rows, ParquetLayout.GROUP_ROWS)
                        && footer.getRow_groups().stream().allMatch(group -> group.getColumnsSize() == schema.size()),
                "its row groups don't match the manifest");
    }

    private void loadIndexes(int group) {
        if (group == indexedGroup) {
            return;
        }
        List<ColumnChunk> chunks = footer.getRow_groups().get(group).getColumns();
        for (int column = 0; column < indexes.length; column++) {
            ColumnChunk chunk = chunks.get(column);
            OffsetIndex index =
                    parse(read(chunk.getOffset_index_offset(), chunk.getOffset_index_length()), Util::readOffsetIndex);
            // A wrong offset might lead to another sound page, so the pages must follow each other without a gap.
            check(chunk.isSetMeta_data(), "a column has no metadata");
            long expected = chunk.getMeta_data().getData_page_offset();
            for (PageLocation location : index.getPage_locations()) {
                check(location.getOffset() == expected, "its offset index has a gap");
                expected += location.getCompressed_page_size();
            }
            indexes[column] = index;
        }
        indexedGroup = group;
    }

    private Page readPage(int column, int firstRow) {
        loadIndexes(firstRow / ParquetLayout.GROUP_ROWS);
        int number = firstRow % ParquetLayout.GROUP_ROWS / ParquetLayout.PAGE_ROWS;
        check(number < indexes[column].getPage_locationsSize(), "its offset index is too short");
        PageLocation location = indexes[column].getPage_locations().get(number);
        byte[] stored = read(location.getOffset(), location.getCompressed_page_size());
        int pageRows = Math.min(ParquetLayout.PAGE_ROWS, rows - firstRow);
        return parse(stored, in -> {
            PageHeader header = Util.readPageHeader(in);
            int length = in.available();
            int start = stored.length - length;
            check(ParquetLayout.pageChecksum(stored, start, length) == header.getCrc(), "a page fails its checksum");
            byte[] content = Arrays.copyOfRange(stored, start, stored.length);
            if (schema.get(column).codec() == CompressionCodec.ZSTD) {
                content = Zstd.decompress(content, (int) Zstd.getFrameContentSize(content));
            }
            return new Page(schema.get(column), content, firstRow, pageRows);
        });
    }

    private byte[] read(long position, int length) {
        check(position >= 0 && length >= 0 && position <= file.sizeBytes() - length, "it points outside itself");
        byte[] bytes = new byte[length];
        store.read(file.name(), position, bytes, 0, length);
        return bytes;
    }

    private <T> T parse(byte[] bytes, Parser<T> parser) {
        try {
            return parser.parse(new ByteArrayInputStream(bytes));
        } catch (DamagedFileException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw new DamagedFileException(file.name(), "it can't be parsed: " + e);
        }
    }

    private void check(boolean sound, String problem) {
        if (!sound) {
            throw new DamagedFileException(file.name(), problem);
        }
    }
}
