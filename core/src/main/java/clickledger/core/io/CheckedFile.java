package clickledger.core.io;

import clickledger.blocks.ByteWriter;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A file whose every read is verified. It is stored as blocks of 1,020 bytes, each followed by a CRC-32C of its bytes
 * and its number. Positions count content only. Safe for any thread.
 */
public record CheckedFile(FileStore store, FileRef ref) {
    private static final int BLOCK_BYTES = 1024;

    /** A read of so many bytes, at a multiple of it, costs least. */
    public static final int CONTENT_BYTES = BLOCK_BYTES - Integer.BYTES;

    /** A longer read gets a buffer of its own, so that no thread keeps much memory. */
    private static final int KEPT_BYTES = 128 << 10;

    /** Where a thread checks blocks. Unlike new memory, it is in the processor's cache. */
    private static final ThreadLocal<ByteWriter> BLOCKS = ThreadLocal.withInitial(() -> new ByteWriter(0));

    public long length() {
        return ref.sizeBytes() - Math.ceilDiv(ref.sizeBytes(), BLOCK_BYTES) * Integer.BYTES;
    }

    public byte[] read(long position, int length) {
        byte[] content = new byte[length];
        read(position, content, 0, length);
        return content;
    }

    public void read(long position, byte[] into, int offset, int length) {
        if (position < 0 || position + length > length()) {
            throw new IndexOutOfBoundsException(length + " bytes at " + position + " of " + ref);
        }
        if (length == 0) {
            return;
        }
        long block = position / CONTENT_BYTES;
        long end = Math.min(ref.sizeBytes(), Math.ceilDiv(position + length, CONTENT_BYTES) * BLOCK_BYTES);
        int storedBytes = Math.toIntExact(end - block * BLOCK_BYTES);
        byte[] stored = bufferFor(storedBytes);
        store.read(ref.name(), block * BLOCK_BYTES, stored, 0, storedBytes);
        ByteBuffer checksums = ByteBuffer.wrap(stored);
        int skip = (int) (position % CONTENT_BYTES);
        int copied = 0;
        for (int at = 0; at < storedBytes; at += BLOCK_BYTES, block++) {
            int content = Math.min(BLOCK_BYTES, storedBytes - at) - Integer.BYTES;
            if (checksum(stored, at, content, block) != checksums.getInt(at + content)) {
                throw new DamagedFileException(ref.name(), "block " + block + " fails its checksum");
            }
            int wanted = Math.min(content - skip, length - copied);
            System.arraycopy(stored, at + skip, into, offset + copied, wanted);
            copied += wanted;
            skip = 0;
        }
    }

    private static byte[] bufferFor(int storedBytes) {
        if (storedBytes > KEPT_BYTES) {
            return new byte[storedBytes];
        }
        ByteWriter kept = BLOCKS.get();
        kept.truncate(0);
        kept.extend(storedBytes);
        return kept.array();
    }

    private static int checksum(byte[] bytes, int offset, int length, long block) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue() ^ (int) block;
    }

    /** Writes a checked file. Closing it without {@link #finish} discards it. */
    public static final class Writer extends FileStore.Sink {
        private final FileStore.Sink sink;
        private final byte[] block = new byte[BLOCK_BYTES];
        private int filled;
        private long blocks;

        public Writer(FileStore store, String name) {
            sink = store.create(name);
        }

        /** The position of the next byte. */
        public long position() {
            return blocks * CONTENT_BYTES + filled;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            for (int done = 0; done < length; ) {
                int part = Math.min(length - done, CONTENT_BYTES - filled);
                System.arraycopy(bytes, offset + done, block, filled, part);
                filled += part;
                done += part;
                if (filled == CONTENT_BYTES) {
                    endBlock();
                }
            }
        }

        @Override
        public FileRef finish() {
            if (filled > 0) {
                endBlock();
            }
            return sink.finish();
        }

        @Override
        public void close() {
            sink.close();
        }

        private void endBlock() {
            ByteBuffer.wrap(block).putInt(filled, checksum(block, 0, filled, blocks++));
            sink.write(block, 0, filled + Integer.BYTES);
            filled = 0;
        }
    }
}
