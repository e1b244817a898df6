package clickledger.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/** Reads files through, past the page cache: that could hide damage on the disk, and has better things to hold. */
public final class FileChecksum {
    /** What a read counts for at least, so that many small files are paced too. */
    private static final int SMALLEST_READ_BYTES = 64 << 10;

    private FileChecksum() {}

    /** The file's CRC-32C. It tells {@code pace} of each piece. */
    public static int of(Path path, IntConsumer pace) throws IOException {
        CRC32C crc = new CRC32C();
        // A link leads to a cold folder, which may be on a file system that has no direct I/O.
        try (FileChannel file = Files.isSymbolicLink(path) ? FileChannel.open(path) : DirectFile.openToRead(path);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer piece = DirectFile.newBuffer(arena);
            for (long size = file.size(), at = 0; at < size; ) {
                int read = file.read(piece.clear(), at);
                if (read < 0) {
                    throw new IOException(path + " has shrunk");
                }
                crc.update(piece.flip());
                pace.accept(Math.max(read, SMALLEST_READ_BYTES));
                at += read;
            }
        }
        return (int) crc.getValue();
    }
}
