package clickledger.core.clicks.ids;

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
        long toEventMs) {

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
                && fromEventMs < other.toEventMs
                && other.fromEventMs < toEventMs;
    }

    /** The same, for no more than these event times. */
    public ClickFilter within(long fromMs, long toMs) {
        return new ClickFilter(advertiserId, adId, source, Math.max(fromEventMs, fromMs), Math.min(toEventMs, toMs));
    }
}
