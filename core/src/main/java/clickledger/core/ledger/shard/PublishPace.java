package clickledger.core.ledger.shard;

import clickledger.core.model.ClusterSpec;

/**
 * The leader's choice of when to publish. Waiting longer coalesces more deltas into each entry, and costs freshness.
 * Only the choice is logged, so this may use real time and what this replica happens to know.
 */
final class PublishPace {
    /** Ticks come twice a second, so a quiet shard publishes every 1.5 s. */
    static final long QUIET_MS = 1250;

    static final long PEAK_MS = 8000;
    static final long STORM_MS = 45_000;

    /** About 30,000 deltas a second. */
    private static final long PEAK_BYTES_PER_MS = 450;
    /** Below about 1,000 deltas a second there is little to coalesce. */
    private static final long QUIET_BYTES_PER_MS = 15;

    private static final long STORM_ENTRIES = 100_000;

    private final ClusterSpec spec;
    private final LedgerLimits limits;
    private long lastPublishMs;
    private boolean storm;

    PublishPace(ClusterSpec spec, LedgerLimits limits, long nowMs) {
        this.spec = spec;
        this.limits = limits;
        lastPublishMs = nowMs;
    }

    void published(long nowMs) {
        lastPublishMs = nowMs;
    }

    /** A storm is a large publish that mostly revises windows. */
    void observe(long entries, long revisingEntries) {
        storm = revisingEntries >= STORM_ENTRIES && revisingEntries > entries * 3 / 4;
    }

    /** Whether to publish now, which would move the watermark to {@code reachableMs}. */
    boolean isDue(long nowMs, long pendingBytes, long watermarkMs, long reachableMs) {
        boolean clockAdvanced = spec.manualClock() && reachableMs > watermarkMs;
        boolean cutPassed =
                spec.calendar().firstUncutPeriod(reachableMs) > spec.calendar().firstUncutPeriod(watermarkMs);
        long waitedMs = Math.max(1, nowMs - lastPublishMs);
        return pendingBytes == 0
                || pendingBytes >= limits.pendingBytes()
                || clockAdvanced
                || cutPassed
                || waitedMs >= intervalMs(pendingBytes / waitedMs);
    }

    private long intervalMs(long bytesPerMs) {
        if (bytesPerMs >= PEAK_BYTES_PER_MS) {
            return storm ? STORM_MS : PEAK_MS;
        }
        long aboveQuiet = Math.max(0, bytesPerMs - QUIET_BYTES_PER_MS);
        return QUIET_MS + (PEAK_MS - QUIET_MS) * aboveQuiet / (PEAK_BYTES_PER_MS - QUIET_BYTES_PER_MS);
    }
}
