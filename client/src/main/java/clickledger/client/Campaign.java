package clickledger.client;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * A campaign's limits. They count only if the version is the highest yet for the campaign.
 *
 * @param campaignId 0 for the advertiser's ads that are in no other
 * @param zone whose days the daily limit is for. It can't change
 * @param dailyMicros null for no limit, as is {@code lifetimeMicros}
 */
public record Campaign(
        long advertiserId,
        long campaignId,
        long version,
        ZoneId zone,
        @Nullable Long dailyMicros,
        @Nullable Long lifetimeMicros) {}
