package clickledger.client;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Follows each ad's spend on one day. It is for one thread at a time. */
public final class SpendFollower {
    private final ClickLedgerClient client;
    private final LocalDate day;
    private String cursor = "";

    SpendFollower(ClickLedgerClient client, LocalDate day) {
        this.client = client;
        this.day = day;
    }

    /**
     * Gives, page by page, the totals that have changed since the last call, and at first all. Each replaces its ad's
     * earlier one. After an {@link ApiException}, the next call goes on where this one stopped.
     *
     * @return the watermark: the totals now include everything that was received before it
     */
    public Instant catchUp(Consumer<List<AdSpend>> onPage) {
        while (true) {
            JsonNode page = client.get("/v1/spend?limit=10000&day=" + day + "&cursor=" + cursor);
            onPage.accept(
                    page.required("ads").valueStream().map(SpendFollower::adOf).toList());
            cursor = page.required("next_cursor").stringValue();
            if (page.required("caught_up").booleanValue()) {
                return Instant.parse(page.required("watermark").stringValue());
            }
        }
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
