package clickledger.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is left of a campaign's newest limits. What concerns a limit is null if there is none.
 *
 * @param costMicros of the day that ends at {@code dayEndsAt}
 */
public record CampaignSpend(
        long advertiserId,
        long campaignId,
        long version,
        Instant dayEndsAt,
        BigInteger costMicros,
        @Nullable Long dailyMicros,
        @Nullable Long dailyLeftMicros,
        @Nullable Long lifetimeLeftMicros) {
    /** How much more the campaign would be billed for at that time. It is {@link Long#MAX_VALUE} with no limit. */
    public long leftMicros(Instant now) {
        Long daily = now.isBefore(dayEndsAt) ? dailyLeftMicros : dailyMicros;
        return Math.min(
                Objects.requireNonNullElse(daily, Long.MAX_VALUE),
                Objects.requireNonNullElse(lifetimeLeftMicros, Long.MAX_VALUE));
    }
}
