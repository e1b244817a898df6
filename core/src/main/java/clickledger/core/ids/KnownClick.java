package clickledger.core.ids;

/**
 * An id's latest click. Its duplicates lead back to it.
 *
 * @param stampMs the stamp of the click itself
 * @param lastAttemptMs the stamp of the id's latest valid attempt: the click or a duplicate of it
 */
public record KnownClick(
        long advertiserId, long adId, long eventTimeMs, long costMicros, long stampMs, long lastAttemptMs) {
    /** Stands for a click older than {@link IdIndex#HISTORY_MS}, which no verdict can reach. */
    public static final KnownClick FORGOTTEN = new KnownClick(0, 0, 0, 0, 0, 0);

    public KnownClick repeatedAt(long attemptMs) {
        return new KnownClick(advertiserId, adId, eventTimeMs, costMicros, stampMs, attemptMs);
    }
}
