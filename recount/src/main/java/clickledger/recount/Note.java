package clickledger.recount;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Which ids one archive file has, in 8 bytes a row. It follows from the file's bytes alone, and holds no judgement. A row's <i>key</i> is
 * the first 40 bits of its id's hash. Of those, 8 choose a part, and the other 32 are its <i>print</i>.
 *
 * <p>The file has a head with a CRC-32C, the prints of all parts, and then their rows, in which the sign marks a backfilled one. Each part's
 * prints have a CRC-32C. A row is checked by the id that it leads to.
 *
 * @param starts each part's first entry, and then the number of entries
 */
record Note(Path path, boolean hasBackfilled, int[] starts, int[] checksums) {
    /** A note doesn't say what its file holds. */
    static final class WrongException extends RuntimeException {
        WrongException(Path note, String problem) {
            super("the note " + note.getFileName() + " " + problem);
        }
    }

    static final int KEY_BITS = 40;
    static final int PARTS = 1 << (KEY_BITS - Integer.SIZE);
    static final int BYTES_A_ROW = 2 * Integer.BYTES;

    private static final int HEAD_INTS = 2 + PARTS + 1 + PARTS;
    private static final int INTS_A_PIECE = 1 << 15;

    /** Reading one row by itself costs as much as reading so many together. */
    private static final int ROWS_A_READ = 1000;

    static long key(long idHash) {
        return idHash >>> (Long.SIZE - 1 - KEY_BITS);
    }

    /** A row's share of {@link #sum}. */
    static long term(long key, int row, boolean isBackfilled) {
        return RowDigests.mix(RowDigests.mix(key) + (isBackfilled ? row | Integer.MIN_VALUE : row));
    }

    /** It isn't synced, since a torn one fails a check and is made again. */
    static Note make(Path archived, Path path) throws IOException {
        int[] head = new int[HEAD_INTS];
        int[] starts = new int[PARTS + 1];
        long[] keys = readKeys(archived);
        for (long key : keys) {
            starts[1 + part(key)]++;
            head[1] |= (int) (key >>> -1);
        }
        for (int part = 0; part < PARTS; part++) {
            starts[part + 1] += starts[part];
        }
        int[] next = starts.clone();
        ByteBuffer out = buffer(HEAD_INTS + 2 * keys.length);
        for (int row = 0; row < keys.length; row++) {
            int at = Integer.BYTES * (HEAD_INTS + next[part(keys[row])]++);
            out.putInt(at, (int) keys[row]);
            out.putInt(at + Integer.BYTES * keys.length, keys[row] < 0 ? row | Integer.MIN_VALUE : row);
        }
        System.arraycopy(starts, 0, head, 2, starts.length);
        for (int part = 0; part < PARTS; part++) {
            head[3 + PARTS + part] = checksum(out, HEAD_INTS + starts[part], HEAD_INTS + starts[part + 1]);
        }
        out.asIntBuffer().put(head);
        out.putInt(0, checksum(out, 1, HEAD_INTS));
        Path draft = path.resolveSibling(path.getFileName() + ".draft");
        try (FileChannel channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
            while (out.position() < out.capacity()) {
                channel.write(out.limit(Math.min(out.capacity(), out.position() + Integer.BYTES * INTS_A_PIECE)));
            }
        }
        Files.move(draft, path, ATOMIC_MOVE);
        return of(path, head);
    }

    /** Empty if it is missing or torn. */
    static Optional<Note> open(Path path) throws IOException {
        long bytes = path.toFile().length();
        if (bytes < Integer.BYTES * HEAD_INTS) {
            return Optional.empty();
        }
        ByteBuffer stored = buffer(HEAD_INTS);
        try (FileChannel channel = FileChannel.open(path)) {
            FileCursor.readFully(channel, 0, stored);
        }
        int[] head = new int[HEAD_INTS];
        stored.flip().asIntBuffer().get(head);
        return Optional.of(of(path, head))
                .filter(note -> head[0] == checksum(stored, 1, HEAD_INTS) && bytes == offset(2L * note.size()));
    }

    int size() {
        return starts[PARTS];
    }

    /** The sum of its {@link #term}s. */
    long sum() throws IOException {
        long sum = 0;
        try (Reader reader = new Reader(buffer(0))) {
            for (int part = 0; part < PARTS; part++) {
                int[] rows = reader.rows(part);
                ByteBuffer prints = reader.prints(part, part + 1);
                for (int i = 0; i < rows.length; i++) {
                    long key = (long) part << Integer.SIZE | Integer.toUnsignedLong(prints.getInt(Integer.BYTES * i));
                    sum += term(key, rows[i] & Integer.MAX_VALUE, rows[i] < 0);
                }
            }
        }
        return sum;
    }

    /** Puts each entry's row in its place. They must rise. */
    void toRows(int[] entries) throws IOException {
        int stride = (long) entries.length * ROWS_A_READ > size() ? INTS_A_PIECE : 1;
        try (Reader reader = new Reader(buffer(stride))) {
            for (int i = 0; i < entries.length; ) {
                int first = entries[i];
                ByteBuffer rows = reader.read(size() + first, Math.min(stride, size() - first));
                for (; i < entries.length && entries[i] < first + stride; i++) {
                    entries[i] = rows.getInt(Integer.BYTES * (entries[i] - first)) & Integer.MAX_VALUE;
                }
            }
        }
    }

    static ByteBuffer buffer(int ints) {
        return ByteBuffer.allocate(Integer.BYTES * ints).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** What it gives is good until the next call. */
    final class Reader implements AutoCloseable {
        private final FileChannel channel = FileChannel.open(path);
        private ByteBuffer buffer;

        /** @param buffer it takes a larger one if it must */
        Reader(ByteBuffer buffer) throws IOException {
            this.buffer = buffer;
        }

        ByteBuffer prints(int firstPart, int endPart) {
            int first = starts[firstPart];
            ByteBuffer prints = read(first, starts[endPart] - first);
            for (int part = firstPart; part < endPart; part++) {
                if (checksum(prints, starts[part] - first, starts[part + 1] - first) != checksums[part]) {
                    throw new WrongException(path, "fails a checksum");
                }
            }
            return prints;
        }

        int[] rows(int part) {
            int[] rows = new int[starts[part + 1] - starts[part]];
            read(size() + starts[part], rows.length).asIntBuffer().get(rows);
            return rows;
        }

        private ByteBuffer read(int first, int ints) {
            if (buffer.capacity() < Integer.BYTES * ints) {
                buffer = buffer(ints + ints / 4);
            }
            FileCursor.readFully(channel, offset(first), buffer.clear().limit(Integer.BYTES * ints));
            return buffer.flip();
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    /** By row. The sign marks a backfilled one. */
    private static long[] readKeys(Path archived) throws IOException {
        try (FileCursor file = new FileCursor(archived, true)) {
            long[] keys = new long[file.rows()];
            ColumnCursor ids = file.column("click_id");
            ColumnCursor backfills = file.find("backfill");
            for (int row = 0; row < keys.length; row++) {
                keys[row] = key(SqlIdHash.of(ids, ids.seek(row, keys.length)));
                if (backfills != null && !backfills.isNull(backfills.seek(row, keys.length))) {
                    keys[row] |= Long.MIN_VALUE;
                }
            }
            return keys;
        }
    }

    private static Note of(Path path, int[] head) {
        return new Note(
                path,
                head[1] != 0,
                Arrays.copyOfRange(head, 2, 3 + PARTS),
                Arrays.copyOfRange(head, 3 + PARTS, HEAD_INTS));
    }

    private static int part(long key) {
        return (int) (key >>> Integer.SIZE) & PARTS - 1;
    }

    private static long offset(long intsAfterHead) {
        return Integer.BYTES * (HEAD_INTS + intsAfterHead);
    }

    private static int checksum(ByteBuffer ints, int first, int end) {
        CRC32C crc = new CRC32C();
        crc.update(ints.slice(Integer.BYTES * first, Integer.BYTES * (end - first)));
        return (int) crc.getValue();
    }
}
