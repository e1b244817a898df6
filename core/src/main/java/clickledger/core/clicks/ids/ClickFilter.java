package clickledger.core.clicks.ids;

import clickledger.core.io.Since;
import clickledger.core.model.Attempt;
import org.jspecify.annotations.Nullable;

/**
 * Which attempts a search wants. A part that is null matches anything.
 *
 * @param toEventMs exclusive
 */
public record ClickFilter(
        @Nullable Long advertiserId,
        @Nullable Long adId,
        @Nullable String source,
        long fromEventMs,
        long toEventMs,
        @Since(3) @Nullable String backfill) {
    public ClickFilter(
            @Nullable Long advertiserId,
            @Nullable Long adId,
            @Nullable String source,
            long fromEventMs,
            long toEventMs) {
        this(advertiserId, adId, source, fromEventMs, toEventMs, null);
    }

    public boolean matches(Attempt attempt) {
        return matchesTime(attempt.eventTimeMs())
                && matchesAdvertiser(attempt.advertiserId())
                && matchesAd(attempt.adId())
                && (source == null || source.equals(attempt.source()))
                && (backfill == null || backfill.equals(attempt.backfill()));
    }

    public boolean matchesTime(long eventTimeMs) {
        return eventTimeMs >= fromEventMs && eventTimeMs < toEventMs;
    }

    public boolean matchesAdvertiser(long id) {
        return advertiserId == null || advertiserId == id;
    }

    public boolean matchesAd(long id) {
        return adId == null || adId == id;
    }

    /** Whether one click could match both. */
    public boolean overlaps(ClickFilter other) {
        return (other.advertiserId == null || matchesAdvertiser(other.advertiserId))
                && (other.adId == null || matchesAd(other.adId))
                && (source == null || other.source == null || source.equals(other.source))
                && (backfill == null || other.backfill == null || backfill.equals(other.backfill))
                && fromEventMs < other.toEventMs
                && other.fromEventMs < toEventMs;
    }

    /** The same, for no more than these event times. */
    public ClickFilter within(long fromMs, long toMs) {
        return new ClickFilter(
                advertiserId, adId, source, Math.max(fromEventMs, fromMs), Math.min(toEventMs, toMs), backfill);
    }

    /** Rules' idempotency keys are made from it, so it names a backfill only if there is one. */
    @Override
    public String toString() {
        return "ClickFilter[advertiserId=" + advertiserId + ", adId=" + adId + ", source=" + source + ", fromEventMs="
                + fromEventMs + ", toEventMs=" + toEventMs + (backfill == null ? "" : ", backfill=" + backfill) + "]";
    }
}
