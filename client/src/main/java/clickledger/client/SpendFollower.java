package clickledger.client;

import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;

/** Follows each ad's spend on one day. It is for one thread at a time. */
public final class SpendFollower {
    private static final long MISSING = Long.MIN_VALUE;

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

    private static AdSpend adOf(JsonParser json) {
        long advertiserId = 0;
        long adId = 0;
        long clicks = MISSING;
        long voided = MISSING;
        BigInteger cost = null;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            switch (name) {
                case "advertiser_id" -> advertiserId = Long.parseLong(json.getString());
                case "ad_id" -> adId = Long.parseLong(json.getString());
                case "clicks" -> clicks = json.getLongValue();
                case "voided" -> voided = json.getLongValue();
                case "cost_micros" -> cost = json.getBigIntegerValue();
                default -> json.skipChildren();
            }
        }
        if (advertiserId == 0 || adId == 0 || clicks == MISSING || voided == MISSING || cost == null) {
            throw new IllegalArgumentException("a row lacks a field");
        }
        return new AdSpend(advertiserId, adId, clicks, voided, cost);
    }
}
