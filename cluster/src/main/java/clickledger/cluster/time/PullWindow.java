package clickledger.cluster.time;

/**
 * The time after a full stop in which traffic may pull the cluster time forward: a day from the first attempt,
 * not counting the time in which it lags by over 5 minutes.
 *
 * @param openedMs the cluster time at the start, which tells one stop from the next
 */
public record PullWindow(long openedMs, long leftMs) {
    static final PullWindow CLOSED = new PullWindow(0, 0);

    private static final long LENGTH_MS = 86_400_000;

    static PullWindow openedAt(long timeMs) {
        return new PullWindow(timeMs, LENGTH_MS);
    }

    boolean isOpen() {
        return leftMs > 0;
    }

    boolean awaitsFirstAttempt() {
        return leftMs == LENGTH_MS;
    }

    PullWindow afterAttempt() {
        return new PullWindow(openedMs, Math.min(leftMs, LENGTH_MS - 1));
    }

    PullWindow after(long elapsedMs) {
        return awaitsFirstAttempt() ? this : new PullWindow(openedMs, Math.max(0, leftMs - elapsedMs));
    }

    PullWindow merge(PullWindow other) {
        return other.openedMs > openedMs || (other.openedMs == openedMs && other.leftMs < leftMs) ? other : this;
    }
}
