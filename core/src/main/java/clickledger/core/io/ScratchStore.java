package clickledger.core.io;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lets a replay read a store's files and write its own beside them, without replacing or deleting any. One thread only. */
public final class ScratchStore implements FileStore, AutoCloseable {
    private static final int COPY_BYTES = 1 << 20;

    private final FileStore store;
    private final Set<String> written = new HashSet<>();

    public ScratchStore(FileStore store) {
        this.store = store;
    }

    @Override
    public Sink create(String name) {
        written.add(name);
        Sink sink = store.create(scratchName(name));
        return new Sink() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                sink.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                FileRef file = sink.finish();
                return new FileRef(name, file.sizeBytes(), file.crc32c());
            }

            @Override
            public void close() {
                sink.close();
            }
        };
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        store.read(written.contains(name) ? scratchName(name) : name, position, into, offset, length);
    }

    @Override
    public boolean exists(String name) {
        return written.contains(name) || store.exists(name);
    }

    @Override
    public List<String> list() {
        return written.stream().sorted().toList();
    }

    @Override
    public void delete(String name) {
        if (written.remove(name)) {
            store.delete(scratchName(name));
        }
    }

    /** Copies a file that was written here over the store's own of that name. */
    public void publish(FileRef file) {
        try (Sink sink = store.create(file.name())) {
            byte[] chunk = new byte[(int) Math.min(COPY_BYTES, file.sizeBytes())];
            for (long at = 0; at < file.sizeBytes(); at += chunk.length) {
                int length = (int) Math.min(chunk.length, file.sizeBytes() - at);
                read(file.name(), at, chunk, 0, length);
                sink.write(chunk, 0, length);
            }
            sink.finish();
        }
    }

    @Override
    public void close() {
        list().forEach(this::delete);
    }

    /** The name keeps its owner's prefix, so what a crash leaves behind is deleted as an orphan. */
    private static String scratchName(String name) {
        return name + ".scratch";
    }
}
