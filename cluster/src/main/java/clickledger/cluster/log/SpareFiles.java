package clickledger.cluster.log;

import java.io.IOException;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * Numbers a log's files, and keeps those that were trimmed to be written over. A sync of such a file allocates no block, and none is
 * freed for it. A spare already has the name of a later segment, so beginning that segment changes no folder either. A file is
 * created only while there is no spare, so spares don't raise the most room that a log takes. Safe for any thread.
 *
 * <p>No segment ever gets the number right after a spare's. So a start knows a file with such a number for a spare, even if it can't
 * read it.
 */
final class SpareFiles {
    /** A log that doesn't need a spare within this time is too slow to gain from it. */
    static final long KEEP_MS = 600_000;

    /** Several checkpoints' worth. More are trimmed at once only after a follower has lagged. */
    static final int MAX_KEPT = 32;

    private final LogFolder folder;

    /** None of these files has a sector of its own generation. */
    private final NavigableSet<Long> numbers = new TreeSet<>();

    /** Spares that are being renamed or deleted, or for which that has failed. They may be in the folder. */
    private final Set<Long> uncertain = new HashSet<>();

    private long lastNumber;
    private boolean lacksRoom;

    /** @param lastNumber the highest in the folder */
    SpareFiles(LogFolder folder, long lastNumber) {
        this.folder = folder;
        this.lastNumber = lastNumber;
    }

    synchronized long newNumber() {
        lastNumber += numbers.contains(lastNumber) || uncertain.contains(lastNumber) ? 2 : 1;
        return lastNumber;
    }

    synchronized void add(long number) {
        uncertain.remove(number);
        numbers.add(number);
    }

    /** The writer passes over one that is still being renamed, and that then expires. */
    synchronized OptionalLong takeAfter(long number) {
        Long next = numbers.higher(number);
        if (next == null || uncertain.contains(next - 1)) {
            return OptionalLong.empty();
        }
        numbers.remove(next);
        return OptionalLong.of(next);
    }

    /** Makes a spare of a segment that nothing needs, and gives its number; or deletes it. It waits for the disk. */
    OptionalLong recycle(LogSegment obsolete) throws IOException {
        if (!obsolete.isReusable() || isFull()) {
            folder.disk().delete(obsolete.path());
            return OptionalLong.empty();
        }
        long number = beginRenaming();
        folder.disk().rename(obsolete.path(), LogSegment.pathInSectors(folder.path(), number));
        add(number);
        return OptionalLong.of(number);
    }

    /** Deletes a spare, unless it has been taken. It waits for the disk. */
    void expire(long number) throws IOException {
        if (beginDeleting(number)) {
            folder.disk().delete(LogSegment.pathInSectors(folder.path(), number));
            endDeleting(number);
        }
    }

    synchronized void setLacksRoom(boolean lacks) {
        lacksRoom = lacks;
    }

    synchronized long[] all() {
        return numbers.stream().mapToLong(Long::longValue).toArray();
    }

    private synchronized long beginRenaming() {
        uncertain.add(++lastNumber);
        return lastNumber;
    }

    private synchronized boolean beginDeleting(long number) {
        return numbers.remove(number) && uncertain.add(number);
    }

    private synchronized void endDeleting(long number) {
        uncertain.remove(number);
    }

    private synchronized boolean isFull() {
        return lacksRoom || numbers.size() >= MAX_KEPT;
    }
}
