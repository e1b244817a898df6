package clickledger.core.clicks.salting;

import clickledger.core.ledger.Sums;
import java.util.ArrayDeque;

/** A queue of changes that are not summed yet. It reuses its memory, so that the collector has none of them to copy. */
final class HeldChanges {
    private static final int CHANGE_LONGS = 4;
    static final int CHUNK_CHANGES = 2048;

    /** 32 MiB, which is a segment's changes. */
    private static final int MAX_SPARE_CHUNKS = 512;

    /** Oldest first. Change n is at place n modulo the size in its chunk. */
    private final ArrayDeque<long[]> chunks = new ArrayDeque<>();

    private final ArrayDeque<long[]> spare = new ArrayDeque<>();
    private long[] newest = new long[0];
    private long removed;
    private long added;

    void add(long advertiserId, long adId, long slice, long costMicros) {
        int at = placeOf(added++);
        if (at == 0) {
            newest = spare.isEmpty() ? new long[CHUNK_CHANGES * CHANGE_LONGS] : spare.removeLast();
            chunks.add(newest);
        }
        long[] chunk = newest;
        chunk[at] = advertiserId;
        chunk[at + 1] = adId;
        chunk[at + 2] = slice;
        chunk[at + 3] = costMicros;
    }

    /** How many changes it has ever taken. */
    long end() {
        return added;
    }

    /** Removes those before an {@link #end}, and adds them to a batch. */
    void moveUntil(long end, OpenBatch batch) {
        while (removed < end) {
            long[] chunk = chunks.getFirst();
            int count = (int) Math.min(end - removed, CHUNK_CHANGES - removed % CHUNK_CHANGES);
            int first = placeOf(removed);
            for (int at = first; at < first + count * CHANGE_LONGS; at += CHANGE_LONGS) {
                long slice = chunk[at + 2];
                batch.add(
                        chunk[at],
                        chunk[at + 1],
                        Sums.minuteOf(slice),
                        Sums.periodOf(slice),
                        Sums.kindOf(slice),
                        chunk[at + 3]);
            }
            dropUntil(removed + count);
        }
    }

    void dropUntil(long end) {
        for (long emptied = end / CHUNK_CHANGES - removed / CHUNK_CHANGES; emptied > 0; emptied--) {
            long[] chunk = chunks.removeFirst();
            if (spare.size() < MAX_SPARE_CHUNKS) {
                spare.add(chunk);
            }
        }
        removed = end;
    }

    private static int placeOf(long change) {
        return ((int) change & (CHUNK_CHANGES - 1)) * CHANGE_LONGS;
    }
}
