package clickledger.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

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

    static CampaignSpend of(JsonNode row) {
        return new CampaignSpend(
                Long.parseLong(row.required("advertiser_id").stringValue()),
                Long.parseLong(row.required("campaign_id").stringValue()),
                row.required("version").longValue(),
                Instant.parse(row.required("day_ends_at").stringValue()),
                row.required("cost_micros").bigIntegerValue(),
                optional(row, "daily_micros"),
                optional(row, "daily_left_micros"),
                optional(row, "lifetime_left_micros"));
    }

    private static @Nullable Long optional(JsonNode row, String field) {
        return row.hasNonNull(field) ? row.get(field).longValue() : null;
    }
}
