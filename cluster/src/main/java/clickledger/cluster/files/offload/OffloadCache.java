package clickledger.cluster.files.offload;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.machine.Disk;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checked pieces and whole files from the buckets, on the data disk. Those that were used longest ago go first, when it is full or the
 * disk comes near its reserve. A start empties it. Its calls wait, and are safe for any thread.
 */
final class OffloadCache {
    static final String FOLDER = "offload-cache";

    /** What an entry counts for at least, which bounds their number. */
    private static final long LEAST_BYTES = 256 << 10;

    private final Disk disk;
    private final long limitBytes;
    private final LongPredicate canSpare;
    private final SequencedMap<String, Long> sizes = new LinkedHashMap<>(16, 0.75f, true);
    private long usedBytes;
    private @Nullable FileStore store;

    OffloadCache(Disk disk, long limitBytes, LongPredicate canSpare) {
        this.disk = disk;
        this.limitBytes = limitBytes;
        this.canSpare = canSpare;
    }

    synchronized boolean has(String entry) {
        return sizes.get(entry) != null && disk.exists(FOLDER + "/" + entry);
    }

    /** Says no if it lacks the entry. */
    boolean read(String entry, long position, byte[] into, int offset, int length) throws IOException {
        try {
            if (has(entry)) {
                store().read(entry, position, into, offset, length);
                return true;
            }
        } catch (DamagedFileException | Refusal _) {
            drop(entry);
        }
        return false;
    }

    /** One at a time for each entry. */
    void add(String entry, long sizeBytes, BlobStore.Source source) throws IOException {
        long costBytes = Math.max(sizeBytes, LEAST_BYTES);
        reserve(entry, costBytes);
        boolean added = false;
        try (FileStore.Sink sink = store().create(entry)) {
            source.writeTo(sink);
            sink.finish();
            added = true;
        } finally {
            settle(entry, costBytes, added);
        }
    }

    /** Drops a file and its pieces. */
    synchronized void forget(String file) throws IOException {
        for (String entry : List.copyOf(sizes.keySet())) {
            if (entry.endsWith(file)) {
                drop(entry);
            }
        }
    }

    /** Says whether so many more bytes then fit. */
    synchronized boolean makeRoom(long bytes) throws IOException {
        var _ = store();
        while (usedBytes + bytes > limitBytes || !canSpare.test(bytes)) {
            if (sizes.isEmpty()) {
                return false;
            }
            drop(sizes.sequencedKeySet().getFirst());
        }
        return true;
    }

    private synchronized void reserve(String entry, long costBytes) throws IOException {
        drop(entry);
        if (!makeRoom(costBytes)) {
            throw new IOException("there is no room for it within offload.cache and above disk.reserve");
        }
        usedBytes += costBytes;
    }

    private synchronized void settle(String entry, long costBytes, boolean added) {
        if (added) {
            sizes.put(entry, costBytes);
        } else {
            usedBytes -= costBytes;
        }
    }

    private synchronized void drop(String entry) throws IOException {
        Long costBytes = sizes.remove(entry);
        if (costBytes != null) {
            usedBytes -= costBytes;
            store().delete(entry);
        }
    }

    private synchronized FileStore store() throws IOException {
        if (store == null) {
            disk.delete(FOLDER);
            store = disk.openPlainStore(FOLDER, FOLDER);
        }
        return store;
    }
}
