package clickledger.core.ledger.shard;

import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.SourcePosition;
import clickledger.core.ledger.publish.PendingSums.Load;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;

/**
 * The leader's choice of when to publish. Waiting longer coalesces more deltas into each entry, and costs freshness.
 * Only the choice is logged, so this may use real time and what this replica happens to know.
 *
 * <p>Sources keep their batches until the next <i>round</i>, and a publish follows a round. So messages and log entries
 * come once an interval, and not once a tick.
 */
final class PublishPace {
    private static final long QUIET_MS = 1500;
    private static final long PEAK_MS = 9000;

    /** About 200,000 deltas a second. */
    private static final long PEAK_BYTES_PER_MS = 3000;

    /** Up to about 40,000 deltas a second, fresh figures are worth more than the entries that waiting would save. */
    private static final long QUIET_BYTES_PER_MS = 600;

    /** Sources tick twice a second, so one that is this far behind another has missed a round. */
    private static final long STRAGGLER_MS = 1200;

    /** Added to a pause, so that a source whose timer runs a little fast still finds the round open. */
    private static final long DRIFT_MS = 5;

    /** The rounds of a node's ledger shards fall together, so a peer sends what it has for them in a few writes. */
    private static final long GRID_MS = 500;

    private final ClusterSpec spec;
    private final LedgerLimits limits;
    private long lastPublishMs;
    private long roundMs;

    /** The watermark that the last publish would have reached if no source had missed it, while one has. */
    private long missedMs = Long.MAX_VALUE;

    /** What a publish would take: the pending deltas, and how far each source would be. */
    record Prospect(long pendingBytes, Load summed, ByShard<SourcePosition> reached) {
        long watermarkMs() {
            return Positions.lowestThroughMs(reached);
        }

        /** Summing trails the log, and each delta that it has not come to may have a key of its own. */
        long mostSums() {
            return summed.sums() + (pendingBytes - summed.bytes()) / DeltaRows.MIN_ROW_BYTES;
        }

        long expectedMs() {
            return reached.values().stream()
                            .mapToLong(SourcePosition::throughMs)
                            .max()
                            .orElseThrow()
                    - STRAGGLER_MS;
        }
    }

    PublishPace(ClusterSpec spec, LedgerLimits limits, long nowMs) {
        this.spec = spec;
        this.limits = limits;
        lastPublishMs = nowMs;
        roundMs = nowMs + QUIET_MS;
    }

    /** How long it is until the next round, or 0 if that is open. */
    long pauseMs(long nowMs) {
        return nowMs < roundMs ? roundMs - nowMs + DRIFT_MS : 0;
    }

    /** Whether the entry that is about to be logged publishes. If it ends a round, this sets the time of the next. */
    boolean decide(long nowMs, long watermarkMs, Prospect prospect) {
        long waitedMs = Math.max(QUIET_MS, nowMs - lastPublishMs);
        long intervalMs = intervalMs(prospect.pendingBytes() / waitedMs);
        if (nowMs >= roundMs || isUrgent(watermarkMs, prospect)) {
            lastPublishMs = nowMs;
            roundMs = Math.floorDiv(nowMs + intervalMs + GRID_MS / 2, GRID_MS) * GRID_MS;
            missedMs = prospect.watermarkMs() < prospect.expectedMs() ? prospect.expectedMs() : Long.MAX_VALUE;
            return true;
        }
        // A source that came late doesn't wait a whole interval. The others' next round stays as they were told.
        if (prospect.watermarkMs() >= missedMs) {
            missedMs = Long.MAX_VALUE;
            return true;
        }
        return prospect.pendingBytes() == 0;
    }

    private boolean isUrgent(long watermarkMs, Prospect prospect) {
        return prospect.pendingBytes() >= limits.pendingBytes()
                || prospect.mostSums() >= limits.pendingSums()
                || DeliverBatches.isAwaited(spec, watermarkMs, prospect.watermarkMs());
    }

    private static long intervalMs(long bytesPerMs) {
        long aboveQuiet = Math.clamp(bytesPerMs, QUIET_BYTES_PER_MS, PEAK_BYTES_PER_MS) - QUIET_BYTES_PER_MS;
        return QUIET_MS + (PEAK_MS - QUIET_MS) * aboveQuiet / (PEAK_BYTES_PER_MS - QUIET_BYTES_PER_MS);
    }
}
