package clickledger.cluster.raft;

import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.net.Elapsed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * One member's entries. A change shows in memory at once, and a {@link LogWriter} takes it to the disk. Entries stay in
 * memory until they are released, so a group that keeps up never reads its log. Safe for any thread; the lock is never
 * held while waiting for the disk.
 */
final class DiskLog implements AutoCloseable {
    private static final long MAX_CACHED_BYTES = 64 << 20;
    private static final int MAX_READ_ENTRIES = 2048;

    /** What an entry costs in memory while it is kept, however small it is. */
    private static final int SLOT_BYTES = 1024;

    private final List<Slot> slots;
    private final LogWriter writer;
    private final Runnable onSynced;

    private long firstIndex;
    private long firstCachedIndex;
    private long cachedBytes;
    private volatile long syncedIndex;
    private volatile boolean started;

    /** @param onSynced runs on the writer's thread */
    DiskLog(LogFolder folder, LogFolder.Contents contents, MarkFile.Slot mark, Runnable onSynced) {
        this.onSynced = onSynced;
        slots = new ArrayList<>(contents.slots);
        firstIndex = contents.firstIndex();
        syncedIndex = contents.lastIndex();
        firstCachedIndex = syncedIndex + 1;
        writer = new LogWriter(folder, mark, this::synced);
    }

    void start(String threadName, Consumer<Throwable> onFailure) {
        writer.start(threadName, onFailure);
        started = true;
    }

    synchronized long firstIndex() {
        return firstIndex;
    }

    synchronized long nextIndex() {
        return firstIndex + slots.size();
    }

    long syncedIndex() {
        return syncedIndex;
    }

    synchronized @Nullable Slot slot(long index) {
        return index < firstIndex || index >= nextIndex() ? null : slots.get((int) (index - firstIndex));
    }

    synchronized @Nullable Slot last() {
        return slots.isEmpty() ? null : slots.getLast();
    }

    /** Those of the range that the log has. */
    synchronized List<Slot> slots(long fromIndex, long endIndex) {
        int from = Math.clamp(fromIndex - firstIndex, 0, slots.size());
        return List.copyOf(slots.subList(from, Math.clamp(endIndex - firstIndex, from, slots.size())));
    }

    /** The future completes on the writer's thread, once the entry is synced. */
    synchronized CompletableFuture<Long> append(LogEntryProto entry) {
        if (entry.getIndex() != nextIndex() || (!slots.isEmpty() && entry.getTerm() < slots.getLast().term)) {
            throw new IllegalStateException("entry " + entry.getIndex() + " of term " + entry.getTerm()
                    + " does not continue a log that ends before " + nextIndex());
        }
        Slot slot = new Slot(entry);
        slots.add(slot);
        cachedBytes += slot.sizeBytes;
        writer.write(slot);
        return slot.synced;
    }

    /** Drops the entries from {@code index} on. That is durable by the time that a later append is. */
    synchronized void truncate(long index) {
        List<Slot> dropped = slots(index, nextIndex());
        if (dropped.isEmpty() || index < firstIndex) {
            throw new IllegalStateException("the log has no entry " + index + " to drop");
        }
        slots.subList(slots.size() - dropped.size(), slots.size()).clear();
        for (Slot slot : dropped) {
            cachedBytes -= slot.index >= firstCachedIndex ? slot.sizeBytes : 0;
        }
        firstCachedIndex = Math.min(firstCachedIndex, index);
        syncedIndex = Math.min(syncedIndex, index - 1);
        writer.drop(dropped);
    }

    /** For how long the oldest entry that is not synced has waited, or zero. */
    long unsyncedForMs() {
        Slot oldest = slot(syncedIndex + 1);
        return oldest == null ? 0 : Elapsed.nowMs() - oldest.addedMs;
    }

    /** Whether so much waits for the disk that nothing more should be added. */
    synchronized boolean isFull() {
        return cachedBytes > 2 * MAX_CACHED_BYTES;
    }

    synchronized boolean isCached(long index) {
        return index >= firstCachedIndex;
    }

    /** Frees the memory of the synced entries up to {@code index}. */
    synchronized void release(long index) {
        while (firstCachedIndex <= syncedIndex && (firstCachedIndex <= index || cachedBytes > MAX_CACHED_BYTES)) {
            Slot slot = Objects.requireNonNull(slot(firstCachedIndex++));
            cachedBytes -= slot.sizeBytes;
            slot.evict();
        }
    }

    /**
     * Gives the entry at {@code fromIndex} and some after it, up to about {@code maxBytes}; nothing if the log doesn't
     * have it. It waits for the disk unless that entry {@linkplain #isCached is cached}.
     */
    List<LogEntryProto> read(long fromIndex, long endIndex, int maxBytes) throws IOException {
        List<Slot> run = new ArrayList<>();
        synchronized (this) {
            long end = Math.min(Math.min(endIndex, nextIndex()), fromIndex + MAX_READ_ENTRIES);
            int sizeBytes = 0;
            for (long index = fromIndex; index >= firstIndex && index < end && sizeBytes < maxBytes; index++) {
                run.add(Objects.requireNonNull(slot(index)));
                sizeBytes += run.getLast().sizeBytes;
            }
            if (run.isEmpty() || isCached(fromIndex)) {
                return run.stream().map(slot -> slot.entry).toList();
            }
            Segment segment = placeOf(run.getFirst()).segment();
            run.removeIf(
                    slot -> isCached(slot.index) || !placeOf(slot).segment().equals(segment));
        }
        return load(run);
    }

    synchronized boolean canTrim(long index, long keepBytes) {
        return trimmableEnd(index, keepBytes) > firstIndex;
    }

    /** Deletes whole segments that end at or before {@code index}, but keeps the newest {@code keepBytes} of closed ones. */
    void trim(long index, long keepBytes) throws IOException {
        List<Segment> dropped;
        synchronized (this) {
            long endIndex = trimmableEnd(index, keepBytes);
            release(endIndex - 1);
            List<Slot> trimmed = slots.subList(0, (int) (endIndex - firstIndex));
            dropped = trimmed.stream()
                    .map(slot -> placeOf(slot).segment())
                    .distinct()
                    .toList();
            trimmed.clear();
            firstIndex = endIndex;
        }
        for (Segment segment : dropped) {
            segment.delete();
        }
    }

    /** Entries that are not synced by now never will be. */
    @Override
    public void close() {
        if (started) {
            writer.stop();
        }
        IOException closed = new IOException("the log is closed");
        slots(syncedIndex + 1, Long.MAX_VALUE).forEach(slot -> slot.synced.completeExceptionally(closed));
    }

    /** The first entry that stays. The segment of the last synced entry always does. */
    private long trimmableEnd(long index, long keepBytes) {
        long weightBytes = 0;
        for (Slot slot = slot(syncedIndex); slot != null; ) {
            Segment segment = placeOf(slot).segment();
            if (slot.index < syncedIndex) {
                weightBytes += placeOf(slot).end() + (slot.index - segment.firstIndex + 1) * SLOT_BYTES;
                if (weightBytes > keepBytes && slot.index <= index) {
                    return slot.index + 1;
                }
            }
            slot = slot(segment.firstIndex - 1);
        }
        return firstIndex;
    }

    private static List<LogEntryProto> load(List<Slot> run) throws IOException {
        Slot.Place first = placeOf(run.getFirst());
        byte[] bytes =
                first.segment().read(first.start(), placeOf(run.getLast()).end() - first.start());
        List<LogEntryProto> entries = new ArrayList<>();
        for (Slot slot : run) {
            Slot.Place place = placeOf(slot);
            LogEntryProto entry = SegmentScan.entry(bytes, place.start() - first.start(), place.end() - first.start());
            if (entry == null || entry.getIndex() != slot.index || entry.getTerm() != slot.term) {
                throw new IOException("entry " + slot.index + " is unreadable in "
                        + first.segment().path());
            }
            entries.add(entry);
        }
        return entries;
    }

    private void synced(List<Slot> written) {
        synchronized (this) {
            // Some may have been dropped meanwhile.
            written.stream().filter(slot -> slot.equals(slot(slot.index))).forEach(slot -> syncedIndex = slot.index);
            release(-1);
        }
        written.forEach(slot -> slot.synced.complete(slot.index));
        onSynced.run();
    }

    private static Slot.Place placeOf(Slot slot) {
        return Objects.requireNonNull(slot.place);
    }
}
