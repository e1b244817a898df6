package clickledger.client;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Follows each ad's spend on one day. It is for one thread at a time. */
public final class SpendFollower {
    private final FeedReader<AdSpend> feed;

    SpendFollower(ClickLedgerClient client, LocalDate day) {
        feed = new FeedReader<>(client, "/v1/spend?limit=10000&day=" + day, "ads", SpendFollower::adOf);
    }

    /**
     * Gives, page by page, the totals that have changed since the last call, and at first all. Each replaces its ad's
     * earlier one. After an {@link ApiException}, the next call goes on where this one stopped.
     *
     * @return the watermark: the totals now include everything that was received before it
     */
    public Instant catchUp(Consumer<List<AdSpend>> onPage) {
        return feed.catchUp(onPage);
    }

    private static AdSpend adOf(JsonNode ad) {
        return new AdSpend(
                Long.parseLong(ad.required("advertiser_id").stringValue()),
                Long.parseLong(ad.required("ad_id").stringValue()),
                ad.required("clicks").longValue(),
                ad.required("voided").longValue(),
                ad.required("cost_micros").bigIntegerValue());
    }
}
