package clickledger.recount;

import static clickledger.recount.PeriodBorders.DAY_MS;
import static clickledger.recount.PeriodBorders.LEAD_MS;

/**
 * The words of {@code rules.sql} in Java, for the quick recount of one slice of stamps.
 *
 * @param toMs exclusive
 */
record SliceRules(PeriodBorders borders, long fromMs, long toMs) {
    static final int PARTITIONS = 512;
    static final long REACH_MS = 60 * DAY_MS;

    /** How long a verdict's key is held. */
    static final long MEMORY_MS = REACH_MS + 2 * DAY_MS;

    private static final long BACKFILL_MS = 14 * DAY_MS;
    private static final long PRIME = 2_147_483_647;

    static boolean isValid(long stampMs, long eventTimeMs, boolean isBackfilled) {
        return eventTimeMs >= stampMs - (isBackfilled ? BACKFILL_MS : DAY_MS) && eventTimeMs <= stampMs + LEAD_MS;
    }

    static int partitionOf(long advertiserId) {
        return (int) (advertiserId % 1_000_003 * 618_041 % 1_000_003) % PARTITIONS;
    }

    static long weight(long advertiserId, long adId, long eventTimeMs) {
        long mix =
                (advertiserId % PRIME * 741_103_597 + adId % PRIME * 887_987_685 + eventTimeMs / 60_000 * 332_484_803)
                        % PRIME;
        return (mix ^ mix >> 13) * mix % PRIME | 1;
    }

    boolean holds(long stampMs) {
        return stampMs >= fromMs && stampMs < toMs;
    }

    boolean isBilled(long stampMs, long eventTimeMs) {
        return holds(stampMs)
                && eventTimeMs < borders.endMs()
                && (eventTimeMs >= borders.startMs() || stampMs >= borders.previousCutMs());
    }

    boolean reportsInvalid(long stampMs) {
        return holds(stampMs) && stampMs >= borders.previousCutMs();
    }
}
