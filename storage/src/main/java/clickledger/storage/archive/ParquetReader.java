package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads single values of a file that {@link ParquetWriter} wrote. One thread only. */
final class ParquetReader {
    /** A page, checked and decompressed. */
    private record Content(PageHeader header, byte[] bytes, int offset) {}

    private final StoredFile file;
    private final ArchiveFile listed;
    private final List<Column> schema;
    private final ReadCache cache;
    private final PageIndex index;

    /** Each column's latest page, so that rising rows read a page once. */
    private final @Nullable DataPage[] pages;

    private @Nullable Dictionary dictionary;
    private int dictionaryGroup;

    ParquetReader(FileStore store, ArchiveFile listed, List<Column> schema, ReadCache cache) {
        this(new StoredFile(store, listed.ref(), 0), listed, schema, cache);
    }

    ParquetReader(StoredFile file, ArchiveFile listed, List<Column> schema, ReadCache cache) {
        this.file = file;
        this.listed = listed;
        this.schema = schema;
        this.cache = cache;
        pages = new DataPage[schema.size()];
        index = cache.pageIndex(listed, () -> new PageIndex(file, schema, listed.rows()));
    }

    /** A column that the file's format lacks is null throughout. */
    boolean isNull(int column, int row) {
        return !index.has(column) || page(column, row).isNull(row);
    }

    @Nullable
    Long integerOrNull(int column, int row) {
        return isNull(column, row) ? null : Long.valueOf(integer(column, row));
    }

    long integer(int column, int row) {
        return page(column, row).integer(row);
    }

    String text(int column, int row) {
        return page(column, row).text(row, (utf8, offset, length) -> new String(utf8, offset, length, UTF_8));
    }

    /** Gives a column's values in the rows that start and end with a page, as {@link DataPage#forEachCode} does. */
    void forEachCode(int column, int firstRow, int endRow, DataPage.Codes codes) {
        for (int row = firstRow; row < endRow; row = page(column, row).endRow()) {
            page(column, row).forEachCode(schema.get(column).isText(), codes);
        }
    }

    @Nullable
    String textOrNull(int column, int row) {
        return isNull(column, row) ? null : text(column, row);
    }

    private DataPage page(int column, int row) {
        DataPage page = pages[column];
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

    private DataPage readPage(int number, int row) {
        Column column = schema.get(number);
        int firstRow = row & -index.layout().pageRows(column);
        int rows = Math.min(index.layout().pageRows(column), listed.rows() - firstRow);
        Content page = open(column, index.readPage(file, number, row));
        Encoding encoding = page.header().isSetData_page_header()
                ? page.header().getData_page_header().getEncoding()
                : null;
        file.check(
                encoding == column.encoding() || encoding == Encoding.RLE_DICTIONARY, "a page has a strange encoding");
        Dictionary entries = encoding == Encoding.RLE_DICTIONARY ? dictionary(number, row) : null;
        return file.parse(
                page.bytes(), _ -> new DataPage(column, page.bytes(), page.offset(), firstRow, rows, entries));
    }

    /** No table has two columns with dictionaries. */
    private Dictionary dictionary(int column, int row) {
        int group = row / ParquetLayout.GROUP_ROWS;
        if (dictionary == null || group != dictionaryGroup) {
            Content page = open(schema.get(column), index.readDictionary(file, column, row));
            dictionary = file.parse(page.bytes(), _ -> new Dictionary(page.bytes()));
            dictionaryGroup = group;
        }
        return dictionary;
    }

    private Content open(Column column, byte[] stored) {
        return file.parse(stored, in -> {
            PageHeader header = Util.readPageHeader(in);
            int length = in.available();
            int start = stored.length - DeltaReader.PADDING_BYTES - length;
            file.check(
                    ParquetLayout.pageChecksum(stored, start, length) == header.getCrc(), "a page fails its checksum");
            return column.codec() == CompressionCodec.ZSTD
                    ? new Content(header, cache.decompress(stored, start, length), 0)
                    : new Content(header, stored, start);
        });
    }
}
