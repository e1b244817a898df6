package clickledger.core.clicks.ids;

import clickledger.core.io.Since;
import clickledger.core.model.ClickRules;
import org.jspecify.annotations.Nullable;

/**
 * Describes a rolled segment, which is never empty. It is a function of the log.
 *
 * @param number counts the shard's segments from 0, with no gaps
 * @param firstPosition attempts and verdicts share one gapless counter
 */
public record SegmentInfo(
        long number,
        long firstPosition,
        int attempts,
        int verdicts,
        long firstStampMs,
        long lastStampMs,
        @Since(3) @Nullable Backfilled backfilled) {
    /** The event times between which a segment's backfilled rows lie, as far as they are valid. */
    public record Backfilled(long earliestMs, long latestMs) {}

    /** One with no backfilled row. */
    public SegmentInfo(
            long number, long firstPosition, int attempts, int verdicts, long firstStampMs, long lastStampMs) {
        this(number, firstPosition, attempts, verdicts, firstStampMs, lastStampMs, null);
    }

    /** Whether a valid attempt here may have an event time from {@code fromMs} to {@code toMs}, inclusive. */
    public boolean mayHaveEvents(long fromMs, long toMs) {
        return (attempts > 0
                        && fromMs <= lastStampMs + ClickRules.MAX_AHEAD_MS
                        && toMs >= firstStampMs - ClickRules.MAX_AGE_MS)
                || mayHaveBackfilled(fromMs, toMs);
    }

    /** The same for a backfilled one. */
    public boolean mayHaveBackfilled(long fromMs, long toMs) {
        return backfilled != null && fromMs <= backfilled.latestMs && toMs >= backfilled.earliestMs;
    }

    /** The first position of the next segment. */
    public long endPosition() {
        return firstPosition + attempts + verdicts;
    }
}
