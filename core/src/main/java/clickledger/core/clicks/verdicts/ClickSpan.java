package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;

/**
 * The event times of some attempts of one click. Those of two clicks with one id never overlap, and within a click they
 * are at most two horizons apart. So the nearest span belongs to the nearest attempt, however many attempts there are.
 *
 * @param stampMs the click's
 * @param lastStampMs that of the latest of these attempts
 */
public record ClickSpan(Charge click, long stampMs, long earliestMs, long latestMs, long lastStampMs) {
    /** Of the click alone. */
    public ClickSpan(Charge click, long stampMs) {
        this(click, stampMs, click.eventTimeMs(), click.eventTimeMs(), stampMs);
    }

    public ClickSpan with(long eventTimeMs, long attemptStampMs) {
        return new ClickSpan(
                click, stampMs, Math.min(earliestMs, eventTimeMs), Math.max(latestMs, eventTimeMs), attemptStampMs);
    }

    public long distanceMs(long eventTimeMs) {
        return Math.max(0, Math.max(earliestMs - eventTimeMs, eventTimeMs - latestMs));
    }

    /**
     * Whether it is within the horizon of the time, and no other click that is stamped up to {@code untilMs} can be as
     * near. Another click's attempts are stamped more than a horizon away, which bounds their event times.
     */
    public boolean isSurelyNearest(long eventTimeMs, long untilMs) {
        long distanceMs = distanceMs(eventTimeMs);
        boolean noEarlier = eventTimeMs - distanceMs >= stampMs - MAX_AGE_MS;
        boolean noLater = eventTimeMs + distanceMs <= lastStampMs + MAX_AHEAD_MS || lastStampMs + HORIZON_MS >= untilMs;
        return distanceMs <= HORIZON_MS && noEarlier && noLater;
    }
}
