package clickledger.storage.ids;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Refusal;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An index's {@link IdMap maps}. A backfilled row must be compared with three days of segments, and they spare it a read of each
 * one's locator. They are a cache on disk: made when a backfill asks, in no checkpoint, and deleted soon after. For any thread.
 *
 * <p>Segments lie in <i>groups</i> by their numbers. A group's maps cover it from its start, with no gap, and each is over twice as
 * long as the next. So a group that still grows has few.
 */
final class IdMaps implements IdMap.Files {
    private static final Logger LOG = LoggerFactory.getLogger(IdMaps.class);

    /** Long enough for the backfill that follows its preview. */
    static final long KEPT_MS = 3_600_000;

    /** So many of a group's segments are asked one by one. */
    private static final int MAX_UNMAPPED = 2;

    private final FileStore store;
    private final TableShape shape;
    private final Semaphore makers;

    /** Guards {@link #isClosed}, so that no file appears once another index may have the store. */
    private final Object finishing = new Object();

    private boolean isClosed;

    // Guarded by this.
    private final NavigableMap<Long, IdMap> byFirst = new TreeMap<>();
    private final List<IdMap> replaced = new ArrayList<>();
    private final Deque<String> needless = new ArrayDeque<>();
    private long made;

    private volatile boolean hasFiles;
    private volatile long nowMs;

    IdMaps(FileStore store, TableShape shape) {
        this.store = store;
        this.shape = shape;
        // The replica leads meanwhile, and its clicks need the other cores.
        makers = new Semaphore(Math.ceilDiv(shape.builders(), 2));
    }

    /** Sees to it that nearly all of the history's segments at these rising indexes have a map. It makes no file. */
    synchronized void cover(SegmentHistory history, int[] indexes) {
        long oldest = history.info(0).number();
        long group = -1;
        int unmapped = 0;
        for (int index : indexes) {
            long number = oldest + index;
            unmapped = groupOf(number) == group ? unmapped : 0;
            group = groupOf(number);
            if (history.hasLocatorFile(index) && mapOf(number, oldest) == null && ++unmapped > MAX_UNMAPPED) {
                extend(history, group);
                unmapped = 0;
            }
        }
    }

    /** The maps of the segments at these indexes, oldest first. They are kept until they are {@link #release released}. */
    synchronized List<IdMap> hold(SegmentHistory history, int[] indexes) {
        long oldest = history.info(0).number();
        List<IdMap> held = new ArrayList<>();
        for (int index : indexes) {
            IdMap map = held.isEmpty() || held.getLast().end <= oldest + index ? mapOf(oldest + index, oldest) : null;
            if (map != null) {
                map.users++;
                // One that has failed must expire, to be tried again.
                map.usedAtMs = map.hasFailed() ? map.usedAtMs : nowMs;
                held.add(map);
            }
        }
        return held;
    }

    synchronized void release(List<IdMap> held) {
        held.forEach(map -> map.users--);
    }

    /** Searches that need the same stripes share the work. */
    void make(Collection<IdMap.Stripe> stripes) {
        for (boolean waits : new boolean[] {false, true}) {
            for (IdMap.Stripe stripe : stripes) {
                if (stripe.isWanting()) {
                    requireOpen();
                    makers.acquireUninterruptibly();
                    try {
                        if (waits || !stripe.isBeingMade()) {
                            stripe.make(this);
                        }
                    } finally {
                        makers.release();
                    }
                }
            }
        }
    }

    @Override
    public CheckedFile.Writer create(String name) {
        return new CheckedFile.Writer(store, name);
    }

    @Override
    public CheckedFile finish(CheckedFile.Writer file) {
        synchronized (finishing) {
            requireOpen();
            return new CheckedFile(store, file.finish());
        }
    }

    /** It deletes one file at most, since the loop waits for it. */
    void expire(long stampMs) {
        nowMs = stampMs;
        String name = hasFiles ? nextNeedless() : null;
        if (name != null) {
            delete(name);
        }
    }

    void close() {
        synchronized (finishing) {
            isClosed = true;
        }
        if (hasFiles) {
            allNames().forEach(this::delete);
        }
    }

    private void delete(String name) {
        try {
            store.delete(name);
        } catch (UncheckedIOException failure) {
            LOG.warn("A map of old ids stays until the next start: {}", failure.getMessage());
        }
    }

    private void requireOpen() {
        synchronized (finishing) {
            if (isClosed) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "the replica has stopped");
            }
        }
    }

    private synchronized List<String> allNames() {
        List<String> names = new ArrayList<>(needless);
        replaced.forEach(map -> names.addAll(map.fileNames()));
        byFirst.values().forEach(map -> names.addAll(map.fileNames()));
        return names;
    }

    private synchronized @Nullable String nextNeedless() {
        byFirst.values().removeIf(map -> nowMs - map.usedAtMs > KEPT_MS && replaced.add(map));
        replaced.removeIf(map -> map.users == 0 && needless.addAll(map.fileNames()));
        hasFiles = !(byFirst.isEmpty() && replaced.isEmpty() && needless.isEmpty());
        return needless.poll();
    }

    /** Null also if its first segment is before the oldest, whose locator may be gone. */
    private @Nullable IdMap mapOf(long number, long oldest) {
        Map.Entry<Long, IdMap> floor = byFirst.floorEntry(number);
        return floor != null && floor.getKey() >= oldest && number < floor.getValue().end ? floor.getValue() : null;
    }

    /** Maps the rest of a group, as far as it is written. */
    private void extend(SegmentHistory history, long group) {
        long oldest = history.info(0).number();
        long start = Math.max(group, oldest);
        long first = start;
        for (IdMap next = mapOf(first, oldest); next != null; next = mapOf(first, oldest)) {
            first = next.end;
        }
        long end = first;
        while (groupOf(end) == group && history.hasLocatorFile((int) (end - oldest))) {
            end++;
        }
        if (end == first) {
            return;
        }
        for (IdMap before = mapOf(first - 1, start);
                before != null && before.size() <= 2 * (end - first);
                before = mapOf(first - 1, start)) {
            first = before.first;
        }
        Collection<IdMap> within =
                byFirst.subMap(first == start ? group : first, end).values();
        replaced.addAll(within);
        within.clear();
        IdMap map = new IdMap(made++, history.rolled((int) (first - oldest), (int) (end - oldest)), shape);
        map.usedAtMs = nowMs;
        byFirst.put(first, map);
        hasFiles = true;
    }

    private static long groupOf(long number) {
        return number - number % MapFile.MAX_SEGMENTS;
    }
}
