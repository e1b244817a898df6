package clickledger.cluster.blob;

import clickledger.cluster.machine.Disk;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.storage.disk.ColdCalls;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** Keeps each object as a file whose path is its key. The simulation gives it a disk that fails. */
public final class FolderBlobStore implements BlobStore {
    private static final int PIECE_BYTES = 1 << 20;

    private final Disk disk;
    private final UnaryOperator<String> draftsOf;

    /** Opened only to write, since that discards the drafts, and a reader must not do so to a writer that runs meanwhile. */
    private final Map<String, FileStore> folders = new ConcurrentHashMap<>();

    /** For each folder, {@code draftsOf} gives the one in which its unfinished files lie. */
    public FolderBlobStore(Disk disk, UnaryOperator<String> draftsOf) {
        this.disk = disk;
        this.draftsOf = draftsOf;
    }

    /** The folder may be a share, and the status tells if a step hangs. */
    @Override
    public FileStore.Sink create(String key) throws IOException {
        int slash = key.lastIndexOf('/');
        FileStore.Sink sink = ColdCalls.call(() -> folders.computeIfAbsent(
                        key.substring(0, slash), folder -> disk.openPlainStore(folder, draftsOf.apply(folder)))
                .create(key.substring(slash + 1)));
        return new FileStore.Sink() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                ColdCalls.watch(() -> {
                    sink.write(bytes, offset, length);
                    return length;
                });
            }

            @Override
            public FileRef finish() {
                return ColdCalls.watch(sink::finish);
            }

            @Override
            public void close() {
                sink.close();
            }
        };
    }

    @Override
    public void put(String key, byte[] content) throws IOException {
        disk.replace(key, content);
    }

    /** One process writes at a time. */
    @Override
    public boolean putIfAbsent(String key, byte[] content) throws IOException {
        boolean absent = sizeBytes(key) < 0;
        if (absent) {
            put(key, content);
        }
        return absent;
    }

    @Override
    public Optional<byte[]> get(String key) throws IOException {
        return disk.read(key);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) throws IOException {
        long leftBytes = sizeBytes(key) - offset;
        return leftBytes <= 0
                ? Optional.empty()
                : Optional.of(disk.read(key, offset, (int) Math.min(length, leftBytes)));
    }

    @Override
    public void read(String key, long sizeBytes, OutputStream into) throws IOException {
        for (long offset = 0; offset < sizeBytes; offset += PIECE_BYTES) {
            into.write(disk.read(key, offset, (int) Math.min(PIECE_BYTES, sizeBytes - offset)));
        }
    }

    @Override
    public long sizeBytes(String key) throws IOException {
        try {
            return disk.sizeBytes(key);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return disk.list(prefix);
    }

    @Override
    public void move(String from, String to) throws IOException {
        disk.rename(from, to);
    }

    @Override
    public void delete(String key) throws IOException {
        disk.delete(key);
    }

    @Override
    public String describe(String key) {
        return disk.describe(key);
    }
}
