package clickledger.cluster.time;

/**
 * The first minutes after a full stop, in which the cluster time may leap to the wall clock. One moment would not do, since
 * machines may boot with the time at which they stopped, and be set right a little later.
 *
 * <p>A node of 0.4.1 takes it for the time in which clicks may pull. It is over before such a node would begin.
 *
 * @param openedMs the cluster time at the start, which tells one stop from the next
 */
public record LeapWindow(long openedMs, long leftMs) {
    static final LeapWindow CLOSED = new LeapWindow(0, 0);
    static final long LENGTH_MS = 10 * 60_000;

    static LeapWindow openedAt(long timeMs) {
        return new LeapWindow(timeMs, LENGTH_MS);
    }

    boolean isOpen() {
        return leftMs > 0;
    }

    LeapWindow after(long elapsedMs) {
        return new LeapWindow(openedMs, Math.clamp(leftMs - elapsedMs, 0, LENGTH_MS));
    }

    LeapWindow merge(LeapWindow other) {
        return other.openedMs > openedMs || (other.openedMs == openedMs && other.leftMs < leftMs) ? other : this;
    }
}
