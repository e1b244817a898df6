package clickledger.storage.ids;

import java.util.List;

/** The rolled segments within the horizon, from number {@code first} on, at a stamp. */
record LiveSegments(long first, List<Segment> segments, long stampMs) {
    private static final long RECENT_MS = 60_000;

    long end() {
        return first + segments.size();
    }

    Segment get(long number) {
        return segments.get((int) (number - first));
    }

    long ids() {
        return newIds(first);
    }

    /** About how many ids the segments from {@code from} on add. It is too low if many began in expired ones. */
    long newIds(long from) {
        long ids = 0;
        for (long number = Math.max(first, from); number < end(); number++) {
            ids += get(number).newIds();
        }
        return ids;
    }

    /** Whether it lies before the other at either end. */
    boolean isBehind(LiveSegments other) {
        return end() < other.end() || first < other.first;
    }

    /** About how many ids came in the last minute. */
    long recentIds() {
        long from = end();
        while (from > first && stampMs - get(from - 1).info().firstStampMs() <= RECENT_MS) {
            from--;
        }
        return newIds(from);
    }
}
