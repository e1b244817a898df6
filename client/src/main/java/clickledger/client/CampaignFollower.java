package clickledger.client;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** Follows what is left of each campaign's limits. It is for one thread at a time. */
public final class CampaignFollower {
    private static final ObjectReader ROW =
            ClientJson.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final FeedReader<CampaignSpend> feed;

    CampaignFollower(ClickLedgerClient client) {
        feed = new FeedReader<>(
                client, "/v1/spend/campaigns?limit=10000", "campaigns", json -> CampaignSpend.of(ROW.readTree(json)));
    }

    /** As {@link SpendFollower#catchUp}, for campaigns. One follower serves for all days. */
    public Instant catchUp(Consumer<List<CampaignSpend>> onPage) {
        return feed.catchUp(onPage);
    }
}
