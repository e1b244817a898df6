package clickledger.core.clicks.ids;

import clickledger.core.model.AttemptRows;

/** An id's latest click. Its duplicates lead back to it. */
public record KnownClick(long advertiserId, long adId, long eventTimeMs, long costMicros, long stampMs) {
    /** The attempt on which the cursor stands. */
    public static KnownClick of(AttemptRows row, long stampMs) {
        return new KnownClick(row.advertiserId(), row.adId(), row.eventTimeMs(), row.costMicros(), stampMs);
    }
}
