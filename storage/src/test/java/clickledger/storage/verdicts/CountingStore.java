package clickledger.storage.verdicts;

import clickledger.core.io.FileStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the reads. */
record CountingStore(FileStore files, AtomicInteger reads) implements FileStore {
    CountingStore(FileStore files) {
        this(files, new AtomicInteger());
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        reads.incrementAndGet();
        files.read(name, position, into, offset, length);
    }

    @Override
    public Sink create(String name) {
        return files.create(name);
    }

    @Override
    public List<String> list() {
        return files.list();
    }

    @Override
    public boolean exists(String name) {
        return files.exists(name);
    }

    @Override
    public void delete(String name) {
        files.delete(name);
    }
}
