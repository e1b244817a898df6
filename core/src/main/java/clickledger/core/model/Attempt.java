package clickledger.core.model;

import clickledger.core.io.Since;
import org.jspecify.annotations.Nullable;

/** One well-formed delivery of a click. Hot paths use {@link AttemptRows} instead. */
public record Attempt(
        String clickId,
        long advertiserId,
        long adId,
        long eventTimeMs,
        long costMicros,
        @Nullable String source,
        @Since(3) @Nullable String backfill) {
    /** An ordinary one. */
    public Attempt(
            String clickId, long advertiserId, long adId, long eventTimeMs, long costMicros, @Nullable String source) {
        this(clickId, advertiserId, adId, eventTimeMs, costMicros, source, null);
    }

    /** The same, as a row of the backfill with this name. */
    public Attempt backfilledAs(String name) {
        return new Attempt(clickId, advertiserId, adId, eventTimeMs, costMicros, source, name);
    }

    /** Whether it is a duplicate of a valid attempt with its id that was stamped so long before it. */
    public boolean repeats(Attempt earlier, long laterByMs) {
        boolean isNear = ClickRules.areNear(eventTimeMs, earlier.eventTimeMs);
        return backfill != null ? isNear : laterByMs <= ClickRules.HORIZON_MS && (earlier.backfill == null || isNear);
    }

    public ItemStatus validityAt(long stampMs) {
        return ClickRules.validity(eventTimeMs, backfill != null, stampMs);
    }
}
