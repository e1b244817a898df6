package clickledger.cluster.files;

/**
 * How fast a replica fetches its shard's new files. At full speed, the copies of one segment fill the network and the
 * processors for a moment, and every click waits. So a file takes a third of the time since the one before it: that keeps
 * up with any rate of clicks, and speeds up by itself through a backlog. It runs on the node's loop.
 */
final class FetchPace {
    static final long SLOWEST_BYTES_PER_SECOND = 12 << 20;

    private static final int HEADROOM = 3;

    private long lastStartMs;

    FetchPace() {
        this(Long.MIN_VALUE / 2);
    }

    /** The first files are those that were made since then. */
    FetchPace(long sinceMs) {
        lastStartMs = sinceMs;
    }

    long bytesPerSecond(long sizeBytes, long nowMs) {
        if (sizeBytes <= FileFetch.WINDOW_BYTES) {
            // All of it is asked for at once, so a pace would only delay its storing.
            return Long.MAX_VALUE;
        }
        long sinceMs = Math.max(1, nowMs - lastStartMs);
        lastStartMs = nowMs;
        return Math.max(SLOWEST_BYTES_PER_SECOND, HEADROOM * sizeBytes * 1000 / sinceMs);
    }
}
