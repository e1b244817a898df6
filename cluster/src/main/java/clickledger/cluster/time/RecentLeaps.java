package clickledger.cluster.time;

import clickledger.core.io.Format;
import java.util.List;
import java.util.stream.Stream;

/**
 * The forward leaps of the cluster time, as one node has learnt of them. Heartbeats carry only their sum. A node dates each rise of it
 * to when it hears of it, and ages it only while it runs. So it may take a leap for more recent than it is, but never for older.
 *
 * @param totalMs the sum of all leaps ever
 * @param ofLastDay those that are less than a day old
 */
@Format(value = "time.recent-leaps", since = 5)
public record RecentLeaps(long totalMs, List<Leap> ofLastDay) {
    static final long DAY_MS = 86_400_000;

    /** An operator's leap is a confirmation, or a step toward one. */
    public record Leap(long lengthMs, long ageMs, boolean isOperators) {}

    static RecentLeaps none(long totalMs) {
        return new RecentLeaps(totalMs, List.of());
    }

    RecentLeaps raisedTo(long newTotalMs, boolean isOperators) {
        if (newTotalMs <= totalMs) {
            return this;
        }
        Leap leap = new Leap(newTotalMs - totalMs, 0, isOperators);
        return new RecentLeaps(
                newTotalMs, Stream.concat(ofLastDay.stream(), Stream.of(leap)).toList());
    }

    RecentLeaps after(long elapsedMs) {
        return new RecentLeaps(
                totalMs,
                ofLastDay.stream()
                        .map(leap -> new Leap(leap.lengthMs, leap.ageMs + elapsedMs, leap.isOperators))
                        .filter(leap -> leap.ageMs < DAY_MS)
                        .toList());
    }

    /** An operator's steps count until the last, so that no restart adds a leap to one that the senders have yet to follow. */
    RecentLeaps confirmed() {
        return new RecentLeaps(
                totalMs, ofLastDay.stream().filter(leap -> !leap.isOperators).toList());
    }

    boolean hasOperatorsInLast(long periodMs) {
        return ofLastDay.stream().anyMatch(leap -> leap.isOperators && leap.ageMs < periodMs);
    }

    long sumOfLastMs(long periodMs) {
        return ofLastDay.stream()
                .filter(leap -> leap.ageMs < periodMs)
                .mapToLong(Leap::lengthMs)
                .sum();
    }
}
