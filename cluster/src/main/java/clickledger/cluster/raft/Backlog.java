package clickledger.cluster.raft;

import java.util.concurrent.atomic.AtomicLong;

/** Estimates the bytes of the entries that a follower has stored and its replica has not yet applied. */
final class Backlog {
    private final AtomicLong bytes = new AtomicLong();

    long bytes() {
        return bytes.get();
    }

    void add(long sizeBytes) {
        bytes.addAndGet(sizeBytes);
    }

    /** Repeated and truncated entries are never taken, so the estimate restarts whenever the replica catches up. */
    void take(long sizeBytes, boolean caughtUp) {
        bytes.updateAndGet(known -> caughtUp ? 0 : Math.max(0, known - sizeBytes));
    }
}
