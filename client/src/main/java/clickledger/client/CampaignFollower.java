package clickledger.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Follows what is left of each campaign's limits. It is for one thread at a time. */
public final class CampaignFollower {
    private static final long MISSING = -1;

    private final FeedReader<CampaignSpend> feed;

    /** A zone's campaigns all have the same, and parsing one takes longer than the rest of its row. */
    private final Map<String, Instant> midnights = new HashMap<>();

    CampaignFollower(ClickLedgerClient client) {
        feed = new FeedReader<>(
                client, (answer, onMore) -> FeedPage.read(answer, "campaigns", this::campaignOf, onMore));
    }

    /** As {@link SpendFollower#catchUp}, for campaigns. One follower serves for all days. */
    public Instant catchUp(Consumer<List<CampaignSpend>> onPage) {
        midnights.clear();
        return feed.catchUp("/v1/spend/campaigns?limit=10000", onPage);
    }

    private CampaignSpend campaignOf(JsonParser json) {
        long advertiserId = MISSING;
        long campaignId = MISSING;
        long version = MISSING;
        Instant dayEndsAt = null;
        BigInteger cost = null;
        Long daily = null;
        Long dailyLeft = null;
        Long lifetimeLeft = null;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            switch (name) {
                case "advertiser_id" -> advertiserId = Long.parseLong(json.getString());
                case "campaign_id" -> campaignId = Long.parseLong(json.getString());
                case "version" -> version = json.getLongValue();
                case "day_ends_at" -> dayEndsAt = midnights.computeIfAbsent(json.getString(), Instant::parse);
                case "cost_micros" -> cost = json.getBigIntegerValue();
                case "daily_micros" -> daily = limitOf(json);
                case "daily_left_micros" -> dailyLeft = limitOf(json);
                case "lifetime_left_micros" -> lifetimeLeft = limitOf(json);
                default -> json.skipChildren();
            }
        }
        if (advertiserId == MISSING
                || campaignId == MISSING
                || version == MISSING
                || dayEndsAt == null
                || cost == null) {
            throw new IllegalArgumentException("a row lacks a field");
        }
        return new CampaignSpend(advertiserId, campaignId, version, dayEndsAt, cost, daily, dailyLeft, lifetimeLeft);
    }

    private static @Nullable Long limitOf(JsonParser json) {
        return json.hasToken(JsonToken.VALUE_NULL) ? null : json.getLongValue();
    }
}
