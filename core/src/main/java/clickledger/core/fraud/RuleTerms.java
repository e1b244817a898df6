package clickledger.core.fraud;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.io.Since;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Which clicks a rule voids: all that the filter matches, or with a limit, all those of them in each {@link
 * clickledger.core.explain.Search.Burst} that has more. A burst is a whole minute's, also where the filter ends within one.
 */
public record RuleTerms(
        ClickFilter filter,
        @Nullable Integer maxClicksPerMinute,
        @Nullable String reason,
        @Since(1) @Nullable String publicReason) {
    /** A day short of what a verdict reaches, which leaves a rule the time to get through its clicks. */
    static final long REACH_MS = 59 * BillingCalendar.DAY_MS;

    /** So that a rule has ended long before it is too old to be retracted. */
    private static final long AHEAD_MS = 30 * BillingCalendar.DAY_MS;

    /** The clicks that bear on which are voided. */
    ClickFilter counted() {
        return maxClicksPerMinute == null
                ? filter
                : new ClickFilter(
                        filter.advertiserId(),
                        filter.adId(),
                        filter.source(),
                        ClickRules.windowStartMs(filter.fromEventMs()),
                        ClickRules.windowStartMs(filter.toEventMs() - 1) + ClickRules.WINDOW_MS,
                        filter.backfill());
    }

    void requireWithinReach(long nowMs) {
        if (filter.fromEventMs() < nowMs - REACH_MS) {
            throw new Refusal(
                    Refusal.Code.INVALID,
                    "from must be at most 59 days back, at " + Instant.ofEpochMilli(nowMs - REACH_MS) + " or later");
        }
        if (filter.toEventMs() > nowMs + AHEAD_MS) {
            throw new Refusal(
                    Refusal.Code.INVALID,
                    "to must be at most 30 days ahead, at " + Instant.ofEpochMilli(nowMs + AHEAD_MS) + " or earlier");
        }
    }
}
