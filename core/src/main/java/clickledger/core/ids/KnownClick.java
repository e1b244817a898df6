package clickledger.core.ids;

/**
 * An id's latest click. Duplicates carry it forward, so it is known for as long as they keep coming.
 *
 * @param stampMs the stamp of the click itself
 * @param lastAttemptMs the stamp of the id's latest valid attempt: the click or a duplicate of it
 */
public record KnownClick(
        long advertiserId, long adId, long eventTimeMs, long costMicros, long stampMs, long lastAttemptMs) {}
