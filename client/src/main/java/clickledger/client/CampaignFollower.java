package clickledger.client;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** Follows what is left of each campaign's limits. It is for one thread at a time. */
public final class CampaignFollower {
    private final FeedReader<CampaignSpend> feed;

    CampaignFollower(ClickLedgerClient client) {
        feed = new FeedReader<>(client, "/v1/spend/campaigns?limit=10000", "campaigns", CampaignSpend::of);
    }

    /** As {@link SpendFollower#catchUp}, for campaigns. One follower serves for all days. */
    public Instant catchUp(Consumer<List<CampaignSpend>> onPage) {
        return feed.catchUp(onPage);
    }
}
