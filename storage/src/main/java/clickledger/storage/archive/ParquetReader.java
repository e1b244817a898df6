package clickledger.storage.archive;

import clickledger.core.archive.ArchiveFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads single values of a file that {@link ParquetWriter} wrote. One thread only. */
final class ParquetReader {
    private final StoredFile file;
    private final ArchiveFile listed;
    private final List<Column> schema;
    private final ReadCache cache;
    private final PageIndex index;

    /** Each column's latest page, so that rising rows read a page once. */
    private final @Nullable Page[] pages;

    ParquetReader(FileStore store, ArchiveFile listed, List<Column> schema, ReadCache cache) {
        this.listed = listed;
        this.schema = schema;
        this.cache = cache;
        file = new StoredFile(store, listed.ref());
        pages = new Page[schema.size()];
        index = cache.pageIndex(listed, () -> new PageIndex(file, schema, listed.rows()));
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

    private Page page(int column, int row) {
        Page page = pages[column];
        if (page == null || !page.has(row)) {
            try {
                page = readPage(column, Objects.checkIndex(row, listed.rows()));
            } catch (DamagedFileException damage) {
                cache.forget(listed);
                throw damage;
            }
            pages[column] = page;
        }
        return page;
    }

    private Page readPage(int number, int row) {
        Column column = schema.get(number);
        int firstRow = row & -index.layout().pageRows(column);
        int rows = Math.min(index.layout().pageRows(column), listed.rows() - firstRow);
        byte[] stored = index.readPage(file, number, row);
        return file.parse(stored, in -> {
            PageHeader header = Util.readPageHeader(in);
            int length = in.available();
            int start = stored.length - DeltaReader.PADDING_BYTES - length;
            file.check(
                    ParquetLayout.pageChecksum(stored, start, length) == header.getCrc(), "a page fails its checksum");
            return column.codec() == CompressionCodec.ZSTD
                    ? new Page(column, cache.decompress(stored, start, length), 0, firstRow, rows)
                    : new Page(column, stored, start, firstRow, rows);
        });
    }
}
