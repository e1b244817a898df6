package clickledger.cluster.log;

import java.io.IOException;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * Numbers a log's files, and keeps those that were trimmed to be written over. A sync of such a file allocates no block, and none is
 * freed for it. A spare already has the name of a later segment, so beginning that segment changes no folder either. A file is
 * created only while there is no spare, so spares don't raise the most room that a log takes. Safe for any thread.
 */
final class SpareFiles {
    /** A log that doesn't need a spare within this time is too slow to gain from it. */
    static final long KEEP_MS = 600_000;

    /** Several checkpoints' worth. More are trimmed at once only after a follower has lagged. */
    static final int MAX_KEPT = 32;

    private final LogFolder folder;

    /** None of these files has a sector of its own generation. */
    private final NavigableSet<Long> numbers = new TreeSet<>();

    private long lastNumber;

    /** @param lastNumber the highest in the folder */
    SpareFiles(LogFolder folder, long lastNumber) {
        this.folder = folder;
        this.lastNumber = lastNumber;
    }

    synchronized long newNumber() {
        return ++lastNumber;
    }

    synchronized void add(long number) {
        numbers.add(number);
    }

    /** The writer passes over one that is still being renamed, and that then expires. */
    synchronized OptionalLong takeAfter(long number) {
        Long next = numbers.tailSet(number, false).pollFirst();
        return next == null ? OptionalLong.empty() : OptionalLong.of(next);
    }

    /** Makes a spare of a segment that nothing needs, and gives its number; or deletes it. It waits for the disk. */
    OptionalLong recycle(Segment obsolete) throws IOException {
        if (!obsolete.isReusable() || isFull()) {
            folder.disk().delete(obsolete.path());
            return OptionalLong.empty();
        }
        long number = newNumber();
        folder.disk().rename(obsolete.path(), Segment.pathInSectors(folder.path(), number));
        add(number);
        return OptionalLong.of(number);
    }

    /** Deletes a spare, unless it has been taken. It waits for the disk. */
    void expire(long number) throws IOException {
        if (remove(number)) {
            folder.disk().delete(Segment.pathInSectors(folder.path(), number));
        }
    }

    synchronized long[] all() {
        return numbers.stream().mapToLong(Long::longValue).toArray();
    }

    private synchronized boolean remove(long number) {
        return numbers.remove(number);
    }

    private synchronized boolean isFull() {
        return numbers.size() >= MAX_KEPT;
    }
}
