package clickledger.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A new file, written from start to end. Closing it twice is harmless. */
interface DraftFile extends Closeable {
    interface Opener {
        DraftFile open(Path path) throws IOException;
    }

    /** Runs the sync that follows each piece of a large file. */
    interface Syncer {
        void sync(WriteThrottle.Piece piece) throws IOException;
    }

    void write(byte[] bytes, int offset, int length) throws IOException;

    /** Makes all that was written durable. */
    void finish() throws IOException;

    /** Leaves the file in the page cache. */
    final class Cached implements DraftFile {
        private static final int BUFFER_BYTES = 128 << 10;

        private final FileChannel channel;
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        private final Syncer syncer;
        private long sizeBytes;

        Cached(Path path, Syncer syncer) throws IOException {
            this.syncer = syncer;
            channel = FileChannel.open(path, CREATE_NEW, WRITE);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; ) {
                int part = Math.min(length - done, buffer.remaining());
                buffer.put(bytes, offset + done, part);
                done += part;
                if (!buffer.hasRemaining()) {
                    drain();
                    if (sizeBytes % WriteThrottle.PIECE_BYTES == 0) {
                        syncer.sync(() -> channel.force(false));
                    }
                }
            }
        }

        @Override
        public void finish() throws IOException {
            drain();
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }

        private void drain() throws IOException {
            sizeBytes += buffer.position();
            buffer.flip();
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
            buffer.clear();
        }
    }

    /** Goes round the page cache. For one thread at a time, which gives it a piece at a time. */
    final class Uncached implements DraftFile {
        private final Arena arena = Arena.ofShared();
        private final DirectFile file;

        Uncached(Path path) throws IOException {
            try {
                file = DirectFile.create(path, DirectFile.newBuffer(arena));
            } catch (IOException e) {
                arena.close();
                throw e;
            }
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (file.sizeBytes() + length > WriteThrottle.PIECE_BYTES) {
                WriteThrottle.take(() -> file.write(bytes, offset, length));
            } else {
                file.write(bytes, offset, length);
            }
        }

        @Override
        public void finish() throws IOException {
            file.finish();
        }

        @Override
        public void close() throws IOException {
            if (arena.scope().isAlive()) {
                try (arena) {
                    file.close();
                }
            }
        }
    }
}
