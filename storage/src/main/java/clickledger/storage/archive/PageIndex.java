package clickledger.storage.archive;

import clickledger.blocks.ByteReader;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;

/** Where a file's pages lie. A column chunk's offset index is read when it is first needed. Safe for any thread. */
final class PageIndex {
    private record Chunk(long dictionaryOffset, long pagesOffset, long indexOffset, int indexBytes) {}

    private static final int TRAILER_BYTES = 8;
    private static final int CHUNK_OVERHEAD_BYTES = 64;

    private final List<ParquetColumn> schema;
    private final ParquetLayout layout;
    private final int rows;
    private final List<Chunk> chunks;

    /** For each chunk, where its pages start and the last ends, counted from the first. */
    private final AtomicReferenceArray<int[]> bounds;

    PageIndex(StoredFile file, List<ParquetColumn> table, int rows) {
        this.rows = rows;
        FileMetaData footer = footerOf(file);
        layout = layoutOf(file, footer);
        schema = layout.columnsOf(table);
        file.check(
                footer.getRow_groupsSize() == Math.ceilDiv(rows, ParquetLayout.GROUP_ROWS)
                        && footer.getRow_groups().stream().allMatch(group -> group.getColumnsSize() == schema.size()),
                "its row groups don't match the manifest");
        chunks = footer.getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .map(chunk -> chunkOf(file, chunk))
                .toList();
        bounds = new AtomicReferenceArray<>(chunks.size());
    }

    ParquetLayout layout() {
        return layout;
    }

    boolean has(int column) {
        return column < schema.size();
    }

    /** The page that holds the row, as it is stored. */
    ByteReader readPage(StoredFile file, int column, int row) {
        int group = row / ParquetLayout.GROUP_ROWS;
        int pageRows = layout.pageRows(schema.get(column));
        int number = group * schema.size() + column;
        int[] starts = bounds.get(number);
        if (starts == null) {
            int groupRows = Math.min(ParquetLayout.GROUP_ROWS, rows - group * ParquetLayout.GROUP_ROWS);
            starts = readBounds(file, chunks.get(number), Math.ceilDiv(groupRows, pageRows));
            bounds.set(number, starts);
        }
        int page = row % ParquetLayout.GROUP_ROWS / pageRows;
        return file.read(chunks.get(number).pagesOffset() + starts[page], starts[page + 1] - starts[page]);
    }

    boolean hasDictionary(int column, int row) {
        return layout.hasDictionary(schema.get(column)) && chunkAt(column, row).dictionaryOffset() != 0;
    }

    /** The dictionary page of the chunk that holds the row, as it is stored. */
    ByteReader readDictionary(StoredFile file, int column, int row) {
        Chunk chunk = chunkAt(column, row);
        return file.read(chunk.dictionaryOffset(), (int) (chunk.pagesOffset() - chunk.dictionaryOffset()));
    }

    NumberDictionary numberDictionary(StoredFile file, int column, int row, Supplier<ByteReader> readPage) {
        Chunk chunk = chunkAt(column, row);
        return new NumberDictionary(file, chunk.dictionaryOffset(), chunk.pagesOffset(), readPage);
    }

    /** The memory that it takes once every chunk's index is read. */
    int fullBytes() {
        return chunks.size() * CHUNK_OVERHEAD_BYTES
                + schema.stream()
                        .mapToInt(column -> Integer.BYTES * (rows / layout.pageRows(column)))
                        .sum();
    }

    private Chunk chunkAt(int column, int row) {
        return chunks.get(row / ParquetLayout.GROUP_ROWS * schema.size() + column);
    }

    static FileMetaData footerOf(StoredFile file) {
        long trailerAt = file.ref.sizeBytes() - TRAILER_BYTES;
        ByteReader trailer = file.read(trailerAt, TRAILER_BYTES);
        int footerBytes =
                ByteBuffer.wrap(trailer.array()).order(ByteOrder.LITTLE_ENDIAN).getInt(trailer.position());
        InputStream footerIn = file.readAsStream(trailerAt - footerBytes, footerBytes);
        return file.parse(() -> Util.readFileMetaData(footerIn));
    }

    private static ParquetLayout layoutOf(StoredFile file, FileMetaData footer) {
        file.check(footer.getKey_value_metadataSize() == 1, "it has no format number");
        String format = footer.getKey_value_metadata().getFirst().getValue();
        return Arrays.stream(ParquetLayout.values())
                .filter(known -> known.format().equals(format))
                .findFirst()
                .orElseThrow(() -> file.damage("it has archive format " + format + ", which this release can't read"));
    }

    private static Chunk chunkOf(StoredFile file, ColumnChunk chunk) {
        file.check(chunk.isSetMeta_data(), "a column has no metadata");
        return new Chunk(
                chunk.getMeta_data().getDictionary_page_offset(),
                chunk.getMeta_data().getData_page_offset(),
                chunk.getOffset_index_offset(),
                chunk.getOffset_index_length());
    }

    private static int[] readBounds(StoredFile file, Chunk chunk, int pages) {
        InputStream in = file.readAsStream(chunk.indexOffset(), chunk.indexBytes());
        List<PageLocation> locations =
                file.parse(() -> Util.readOffsetIndex(in)).getPage_locations();
        file.check(locations.size() == pages, "its offset index has the wrong length");
        int[] starts = new int[pages + 1];
        for (int page = 0; page < pages; page++) {
            // A wrong offset might lead to another sound page, so the pages must follow each other without a gap.
            PageLocation location = locations.get(page);
            file.check(location.getOffset() == chunk.pagesOffset() + starts[page], "its offset index has a gap");
            starts[page + 1] = starts[page] + location.getCompressed_page_size();
        }
        return starts;
    }
}
