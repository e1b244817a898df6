package clickledger.recount;

import static clickledger.recount.PageBytes.require;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The quick recount's reader of an archive file, a page at a time and with no object for a row. It follows the Parquet specification,
 * and shares no code with the fast path's reader or with those of the SQL recount. It fails in any way on what the archive never writes.
 */
final class FileCursor implements AutoCloseable {
    private static final int TRAILER_BYTES = 8;
    private static final int MAX_FOOTER_BYTES = 1 << 20;

    private final FileChannel channel;
    private final boolean readsAhead;
    private final FileMetaData footer;
    private final List<ColumnCursor> columns = new ArrayList<>();
    private final ZstdDecompressCtx zstd;

    /** @param readsAhead for a caller that wants a row of most pages */
    FileCursor(Path path, boolean readsAhead) throws IOException {
        this.readsAhead = readsAhead;
        channel = FileChannel.open(path);
        try {
            footer = readFooter();
            footer.getSchema().stream()
                    .skip(1)
                    .forEach(schema -> columns.add(new ColumnCursor(this, columns.size(), schema)));
            // A column whose name is damaged would pass for one that the file lacks.
            List<List<String>> paths =
                    columns.stream().map(column -> List.of(column.name)).toList();
            for (RowGroup group : groups()) {
                require(
                        paths.equals(group.getColumns().stream()
                                .map(chunk -> chunk.getMeta_data().getPath_in_schema())
                                .toList()),
                        "its row groups have other columns than its schema");
            }
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
        zstd = new ZstdDecompressCtx();
    }

    /** Fills what remains of the buffer. */
    static void readFully(FileChannel channel, long offset, ByteBuffer into) {
        try {
            for (long at = offset; into.hasRemaining(); ) {
                int read = channel.read(into, at);
                require(read >= 0, "it ends too early");
                at += read;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        RecountProgress.step(RecountProgress.PAGE);
    }

    int rows() {
        return Math.toIntExact(footer.getNum_rows());
    }

    List<ColumnCursor> columns() {
        return columns;
    }

    @Nullable
    ColumnCursor find(String name) {
        for (ColumnCursor column : columns) {
            if (column.name.equals(name)) {
                return column;
            }
        }
        return null;
    }

    ColumnCursor column(String name) {
        return Objects.requireNonNull(find(name), name);
    }

    /** A {@code Long} or a {@code String}. A column that the file lacks is null throughout. */
    @Nullable
    Object value(String name, long row) {
        ColumnCursor column = find(name);
        if (column == null) {
            return null;
        }
        int place = column.seek(Math.toIntExact(row), rows());
        if (column.isNull(place)) {
            return null;
        }
        return column.isText ? column.text(place) : Long.valueOf(column.values[place]);
    }

    List<RowGroup> groups() {
        return footer.getRow_groups();
    }

    boolean readsAhead() {
        return readsAhead;
    }

    void read(long offset, byte[] into, int length) {
        readFully(channel, offset, ByteBuffer.wrap(into, 0, length));
    }

    void decompress(byte[] stored, int at, int storedBytes, byte[] into, int bytes) {
        require(zstd.decompressByteArray(into, 0, bytes, stored, at, storedBytes) == bytes, "a page is too short");
    }

    @Override
    public void close() throws IOException {
        zstd.close();
        channel.close();
    }

    private FileMetaData readFooter() throws IOException {
        long trailerAt = channel.size() - TRAILER_BYTES;
        byte[] trailer = new byte[TRAILER_BYTES];
        read(trailerAt, trailer, TRAILER_BYTES);
        int bytes = (int) PageBytes.word(trailer, 0);
        require(bytes > 0 && bytes <= MAX_FOOTER_BYTES, "its footer has a strange length");
        byte[] stored = new byte[bytes];
        read(trailerAt - bytes, stored, bytes);
        return Util.readFileMetaData(new ByteArrayInputStream(stored));
    }
}
