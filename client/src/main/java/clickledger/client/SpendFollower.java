package clickledger.client;

import clickledger.blocks.ColumnPage;
import clickledger.client.http.Response;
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
    private final LocalDate day;

    SpendFollower(ClickLedgerClient client, LocalDate day) {
        feed = new FeedReader<>(client, SpendFollower::pageOf);
        this.day = day;
    }

    /**
     * Gives, page by page, the totals that have changed since the last call, and at first all. Each replaces its ad's
     * earlier one. After an {@link ApiException}, the next call goes on where this one stopped.
     *
     * @return the watermark: the totals now include everything that was received before it
     */
    public Instant catchUp(Consumer<List<AdSpend>> onPage) {
        try {
            return feed.catchUp("/v1/spend/columns?day=" + day, onPage);
        } catch (ApiException e) {
            if (e.status() != 404) {
                throw e;
            }
            // A node before 0.5.0 has only JSON. Its cursors are the same.
            return feed.catchUp("/v1/spend?limit=10000&day=" + day, onPage);
        }
    }

    private static FeedPage<AdSpend> pageOf(Response answer, Consumer<String> onMore) {
        return answer.mediaType().equals(ColumnPage.CONTENT_TYPE)
                ? FeedPage.readColumns(
                        answer,
                        row -> new AdSpend(row.number(0), row.number(1), row.number(2), row.number(3), row.money(4)),
                        onMore)
                : FeedPage.read(answer, "ads", SpendFollower::adOf, onMore);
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
