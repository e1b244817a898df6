package clickledger.cluster.time;

import java.util.ArrayDeque;
import java.util.stream.Stream;

/** The lowest that a value has been since each recent moment. A value stands until the next is added. */
final class RecentLows {
    /** The value has been no lower since then. */
    record Low(long value, long sinceMs) {}

    private final long spanMs;
    private final ArrayDeque<Low> lows = new ArrayDeque<>();

    RecentLows(long spanMs) {
        this.spanMs = spanMs;
    }

    void add(long value, long elapsedMs) {
        long sinceMs = elapsedMs;
        while (!lows.isEmpty() && lows.getLast().value() >= value) {
            sinceMs = lows.removeLast().sinceMs();
        }
        lows.add(new Low(value, sinceMs));
        Low first = lows.removeFirst();
        while (!lows.isEmpty() && elapsedMs - lows.getFirst().sinceMs() >= spanMs) {
            first = lows.removeFirst();
        }
        lows.addFirst(first);
    }

    /** In the span that ends with the last value added. */
    long lowest() {
        return lows.getFirst().value();
    }

    /** In the part of that span which begins then. */
    long lowestSince(long fromMs) {
        return stream()
                .filter(low -> low.sinceMs() <= fromMs)
                .mapToLong(Low::value)
                .max()
                .orElse(lowest());
    }

    Stream<Low> stream() {
        return lows.stream();
    }

    void clear() {
        lows.clear();
    }
}
