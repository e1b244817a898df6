package clickledger.storage.archive;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Reads single values of a file that {@link ParquetWriter} wrote. One thread only. */
final class ParquetReader {
    /** A page that has passed its checksum, and is not decompressed yet. */
    private record Stored(PageHeader header, byte[] bytes, int start, int end) {}

    private final StoredFile file;
    private final ArchiveFile listed;
    private final List<ParquetColumn> schema;
    private final ReadCache cache;
    private PageIndex index;

    /** Whether it came through the cache, and so may have been read before the file was repaired. */
    private boolean indexMayBeOld;

    /** Each column's latest page, so that rising rows read a page once. */
    private final @Nullable DataPage[] pages;

    /** What each column's pages are decompressed into. */
    private final @Nullable ByteWriter[] contents;

    /** Each column's latest dictionary, and its row group plus one. */
    private final DataPage.@Nullable Entries[] dictionaries;

    private final int[] dictionaryGroups;
    private int lastIdRow = -UuidPage.ROWS;

    ParquetReader(FileStore store, ArchiveFile listed, List<ParquetColumn> schema, ReadCache cache) {
        StoredFile file = new StoredFile(store, listed.ref());
        this(file, listed, schema, cache, cache.pageIndex(listed, () -> new PageIndex(file, schema, listed.rows())));
        indexMayBeOld = true;
    }

    ParquetReader(StoredFile file, ArchiveFile listed, List<ParquetColumn> schema, ReadCache cache, PageIndex index) {
        this.file = file;
        this.listed = listed;
        this.schema = schema;
        this.cache = cache;
        this.index = index;
        pages = new DataPage[schema.size()];
        contents = new ByteWriter[schema.size()];
        dictionaries = new DataPage.Entries[schema.size()];
        dictionaryGroups = new int[schema.size()];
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
        try {
            return page(column, row).integer(row);
        } catch (DamagedFileException damage) {
            // A dictionary of numbers is read only now.
            renewIndexOrThrow(damage);
            return integer(column, row);
        }
    }

    String text(int column, int row) {
        return page(column, row).string(row);
    }

    @Nullable
    String textOrNull(int column, int row) {
        return isNull(column, row) ? null : text(column, row);
    }

    /** As {@link #text}. An id that is far from the last is picked from its page alone, if the page allows that. */
    String id(int column, int row) {
        boolean isFar = Math.abs(row - lastIdRow) >= UuidPage.ROWS;
        lastIdRow = row;
        if (isFar) {
            try {
                Stored page = readStored(column, row);
                if (UuidPage.is(page.bytes(), page.start(), page.end())) {
                    return UuidPage.idAt(page.bytes(), page.start(), page.end(), row % UuidPage.ROWS);
                }
                decode(column, row, page);
            } catch (DamagedFileException damage) {
                renewIndexOrThrow(damage);
            }
        }
        return text(column, row);
    }

    /** Valid until the column's next page is asked for. */
    DataPage page(int column, int row) {
        DataPage page = pages[column];
        if (page != null && page.has(row)) {
            return page;
        }
        try {
            readDictionary(column, row);
            return decode(column, row, readStored(column, row));
        } catch (DamagedFileException damage) {
            renewIndexOrThrow(damage);
            return page(column, row);
        }
    }

    private void renewIndexOrThrow(DamagedFileException damage) {
        cache.forget(listed);
        if (!indexMayBeOld) {
            throw damage;
        }
        indexMayBeOld = false;
        Arrays.fill(pages, null);
        Arrays.fill(dictionaryGroups, 0);
        index = new PageIndex(file, schema, listed.rows());
    }

    private Stored readStored(int column, int row) {
        return check(index.readPage(file, column, Objects.checkIndex(row, listed.rows())));
    }

    private DataPage decode(int number, int row, Stored stored) {
        ParquetColumn column = schema.get(number);
        int firstRow = row & -index.layout().pageRows(column);
        int rows = Math.min(index.layout().pageRows(column), listed.rows() - firstRow);
        boolean hasEntries = stored.header().encoding() == Encoding.RLE_DICTIONARY && index.hasDictionary(number, row);
        DataPage.Entries entries = hasEntries ? dictionaries[number] : null;
        file.check(hasEntries || stored.header().encoding() == column.encoding(), "a page has a strange encoding");
        file.check(stored.header().values() == rows, "a page has other rows than its place says");
        pages[number] = null;
        ByteWriter kept = contents[number];
        ByteWriter buffer = kept == null ? new ByteWriter(0) : kept;
        contents[number] = buffer;
        DataPage page =
                file.parse(() -> new DataPage(column, content(column, stored, buffer), firstRow, rows, entries));
        pages[number] = page;
        return page;
    }

    /** It lies before its chunk's pages. */
    private void readDictionary(int column, int row) {
        int group = Objects.checkIndex(row, listed.rows()) / ParquetLayout.GROUP_ROWS + 1;
        if (group != dictionaryGroups[column] && index.hasDictionary(column, row)) {
            dictionaries[column] = schema.get(column).isText() ? readTexts(column, row) : openNumbers(column, row);
            dictionaryGroups[column] = group;
        }
    }

    private Dictionary readTexts(int column, int row) {
        Stored stored = check(index.readDictionary(file, column, row));
        Dictionary read = file.parse(() -> new Dictionary(content(schema.get(column), stored, new ByteWriter(0))));
        checkHeader(stored, read.size());
        return read;
    }

    private NumberDictionary openNumbers(int column, int row) {
        NumberDictionary numbers = index.numberDictionary(file, column, row, () -> {
            Stored stored = check(index.readDictionary(file, column, row));
            checkHeader(stored, (stored.end() - stored.start()) / Long.BYTES);
            return content(schema.get(column), stored, new ByteWriter(0));
        });
        if (file instanceof HashedFile) {
            numbers.readWhole();
        }
        return numbers;
    }

    private void checkHeader(Stored dictionary, int entries) {
        file.check(
                dictionary.header().encoding() == Encoding.PLAIN
                        && dictionary.header().values() == entries,
                "a dictionary has a strange header");
    }

    private Stored check(ByteReader in) {
        PageHeader header = file.parse(() -> PageHeader.read(in));
        file.check(
                in.remaining() >= 0
                        && in.remaining() == header.storedBytes()
                        && ParquetLayout.pageChecksum(in.array(), in.position(), in.remaining()) == header.checksum(),
                "a page fails its checksum");
        return new Stored(header, in.array(), in.position(), in.position() + in.remaining());
    }

    private ByteReader content(ParquetColumn column, Stored stored, ByteWriter buffer) {
        ByteReader content = column.codec() == CompressionCodec.ZSTD
                ? cache.decompress(stored.bytes(), stored.start(), stored.end() - stored.start(), buffer)
                : new ByteReader(stored.bytes(), stored.start(), stored.end());
        file.check(content.remaining() == stored.header().contentBytes(), "a page has another size than it says");
        return content;
    }
}
