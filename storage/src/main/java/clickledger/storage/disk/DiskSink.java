package clickledger.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Writes a file under a draft name, and gives it its own once it is on disk. */
final class DiskSink extends FileStore.Sink {
    private static final int BUFFER_BYTES = 128 << 10;

    /** Syncing as we go keeps the log's fsync from queueing behind one large flush. */
    private static final int SYNC_EVERY_BYTES = 4 << 20;

    private final Path draft;
    private final Path target;
    private final Runnable onReplaced;
    private final FileChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final CRC32C crc = new CRC32C();
    private long sizeBytes;

    DiskSink(Path draft, Path target, Runnable onReplaced) throws IOException {
        this.draft = draft;
        this.target = target;
        this.onReplaced = onReplaced;
        channel = FileChannel.open(draft, CREATE_NEW, WRITE);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        try {
            for (int done = 0; done < length; ) {
                int part = Math.min(length - done, buffer.remaining());
                buffer.put(bytes, offset + done, part);
                done += part;
                if (!buffer.hasRemaining()) {
                    drain();
                    if (sizeBytes % SYNC_EVERY_BYTES == 0) {
                        channel.force(false);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + target, e);
        }
    }

    @Override
    public FileRef finish() {
        try (channel) {
            drain();
            channel.force(false);
            Durable.move(draft, target);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + target, e);
        }
        onReplaced.run();
        return new FileRef(target.getFileName().toString(), sizeBytes, (int) crc.getValue());
    }

    @Override
    public void close() {
        try (channel) {
            Files.deleteIfExists(draft);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot discard " + draft, e);
        }
    }

    private void drain() throws IOException {
        crc.update(buffer.array(), 0, buffer.position());
        sizeBytes += buffer.position();
        buffer.flip();
        while (buffer.hasRemaining()) {
            channel.write(buffer);
        }
        buffer.clear();
    }
}
