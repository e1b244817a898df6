package clickledger.cluster.files.offload;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.machine.Disk;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checked pieces and whole files from the buckets, on the data disk. Those that were used longest ago go first, when it is full or the
 * disk has less than twice its reserve free. Reads and seals must go on even then. So a few pieces are held in memory, and whole files
 * that are in use may take a quarter of what is free. A start empties it. Its calls wait, and are safe for any thread.
 */
final class OffloadCache {
    static final String FOLDER = "offload-cache";

    /** For so many calls of {@link #trim} after it was last asked for, a whole file counts as in use. */
    static final int TRIMS_IN_USE = 300;

    /** What an entry counts for at least, which bounds their number. */
    private static final long LEAST_BYTES = 256 << 10;

    private static final int PIECES_IN_MEMORY = 16;

    /** @param inUseUntil a count of trims */
    private record Entry(long costBytes, long inUseUntil) {}

    private final Disk disk;
    private final OffloadReader.Room room;
    private final SequencedMap<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private final SequencedMap<String, byte[]> inMemory = new LinkedHashMap<>(16, 0.75f, true);
    private long usedBytes;
    private long trims;
    private @Nullable FileStore store;

    OffloadCache(Disk disk, OffloadReader.Room room) {
        this.disk = disk;
        this.room = room;
    }

    synchronized boolean has(String entry) {
        return inMemory.containsKey(entry) || isOnDisk(entry);
    }

    /** Says no if it lacks the whole file. */
    synchronized boolean use(String file) {
        entries.computeIfPresent(file, (_, entry) -> new Entry(entry.costBytes(), trims + TRIMS_IN_USE));
        return isOnDisk(file);
    }

    /** Says no if it lacks the entry. */
    boolean read(String entry, long position, byte[] into, int offset, int length) throws IOException {
        byte[] piece = fromMemory(entry);
        if (piece != null) {
            System.arraycopy(piece, Math.toIntExact(position), into, offset, length);
            return true;
        }
        try {
            if (isOnDisk(entry)) {
                store().read(entry, position, into, offset, length);
                return true;
            }
        } catch (DamagedFileException | Refusal _) {
            drop(entry);
        }
        return false;
    }

    /** One at a time for each entry. */
    void addPiece(String entry, byte[] piece) throws IOException {
        if (!add(entry, piece.length, false, out -> out.write(piece))) {
            holdInMemory(entry, piece);
        }
    }

    /** Likewise. */
    void addWhole(String file, long sizeBytes, BlobStore.Source source) throws IOException {
        if (!add(file, sizeBytes, true, source)) {
            throw new IOException("there is no room for it within offload.cache and a quarter of the free disk");
        }
    }

    /** Drops a file and its pieces. */
    synchronized void forget(String file) throws IOException {
        inMemory.keySet().removeIf(entry -> entry.endsWith(file));
        for (String entry : List.copyOf(entries.keySet())) {
            if (entry.endsWith(file)) {
                drop(entry);
            }
        }
    }

    synchronized void trim() throws IOException {
        trims++;
        var _ = makeRoom(0, true);
    }

    private boolean add(String entry, long sizeBytes, boolean isWhole, BlobStore.Source source) throws IOException {
        long costBytes = Math.max(sizeBytes, LEAST_BYTES);
        if (!reserve(entry, costBytes, isWhole)) {
            return false;
        }
        boolean added = false;
        try (FileStore.Sink sink = store().create(entry)) {
            source.writeTo(sink);
            sink.finish();
            added = true;
        } finally {
            settle(entry, costBytes, isWhole, added);
        }
        return true;
    }

    /** Says whether so many more bytes then fit. A piece takes no room from a file that is in use. */
    private synchronized boolean makeRoom(long bytes, boolean isWhole) throws IOException {
        var _ = store();
        dropWhile(() -> !canSpare(bytes), entry -> entry.inUseUntil() <= trims);
        BooleanSupplier fits = () -> canSpare(bytes)
                || (isWhole
                        && usedBytes + bytes
                                <= Math.min(room.limitBytes(), (room.freeBytes().getAsLong() + usedBytes) / 4));
        dropWhile(() -> !fits.getAsBoolean(), _ -> isWhole);
        return fits.getAsBoolean();
    }

    private boolean canSpare(long bytes) {
        return usedBytes + bytes <= room.limitBytes()
                && room.freeBytes().getAsLong() - bytes >= 2 * room.reserveBytes();
    }

    private synchronized void dropWhile(BooleanSupplier isNeeded, Predicate<Entry> mayGo) throws IOException {
        while (isNeeded.getAsBoolean()) {
            Optional<String> oldest = entries.entrySet().stream()
                    .filter(entry -> mayGo.test(entry.getValue()))
                    .map(Map.Entry::getKey)
                    .findFirst();
            if (oldest.isEmpty()) {
                return;
            }
            drop(oldest.get());
        }
    }

    private synchronized boolean reserve(String entry, long costBytes, boolean isWhole) throws IOException {
        drop(entry);
        boolean fits = makeRoom(costBytes, isWhole);
        if (fits) {
            usedBytes += costBytes;
        }
        return fits;
    }

    private synchronized void settle(String entry, long costBytes, boolean isWhole, boolean added) {
        if (added) {
            entries.put(entry, new Entry(costBytes, isWhole ? trims + TRIMS_IN_USE : 0));
        } else {
            usedBytes -= costBytes;
        }
    }

    private synchronized boolean isOnDisk(String entry) {
        return entries.get(entry) != null && disk.exists(FOLDER + "/" + entry);
    }

    private synchronized byte @Nullable [] fromMemory(String entry) {
        return inMemory.get(entry);
    }

    private synchronized void holdInMemory(String entry, byte[] piece) {
        inMemory.put(entry, piece);
        if (inMemory.size() > PIECES_IN_MEMORY) {
            inMemory.pollFirstEntry();
        }
    }

    private synchronized void drop(String entry) throws IOException {
        Entry dropped = entries.remove(entry);
        if (dropped != null) {
            usedBytes -= dropped.costBytes();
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
