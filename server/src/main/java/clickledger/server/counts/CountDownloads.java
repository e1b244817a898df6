package clickledger.server.counts;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.Page;
import clickledger.server.http.Call;
import clickledger.server.http.Csv;
import clickledger.server.http.Download;
import clickledger.server.http.Money;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The dashboard's reads as whole CSV files. */
public final class CountDownloads {
    private static final int PAGE_ROWS = 10_000;

    private final NodeServices node;

    public CountDownloads(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                LedgerQueries.dashboard("/v1/advertisers/{advertiser}/ads/{ad}/counts.csv", "One ad's counts, as CSV")
                        .query(LedgerQueries.STEP)
                        .to(Csv.CONTENT_TYPE, call -> counts(call, call.id("ad"))),
                LedgerQueries.dashboard("/v1/advertisers/{advertiser}/counts.csv", "An advertiser's counts, as CSV")
                        .query(LedgerQueries.STEP)
                        .to(Csv.CONTENT_TYPE, call -> counts(call, null)),
                LedgerQueries.dashboard("/v1/advertisers/{advertiser}/ads.csv", "An advertiser's ads by cost, as CSV")
                        .to(Csv.CONTENT_TYPE, this::ads));
    }

    private CompletableFuture<Reply> counts(Call call, @Nullable Long adId) {
        long advertiserId = call.id("advertiser");
        return new Download()
                .add(() -> header("start"))
                .add(
                        cursor -> node.forCall(call)
                                .askLedger(advertiserId, LedgerQueries.counts(call, adId, new Page(PAGE_ROWS, cursor))),
                        CountReads.Counts::nextCursor,
                        page -> Csv.rows(page.windows().stream()
                                .map(window -> row(inBillingZone(window.startMs()), window.total(), page.watermarkMs()))
                                .toList()))
                .attachment(Csv.CONTENT_TYPE, "counts-" + advertiserId + (adId == null ? "" : "-" + adId) + ".csv");
    }

    private CompletableFuture<Reply> ads(Call call) {
        long advertiserId = call.id("advertiser");
        return new Download()
                .add(() -> header("ad_id"))
                .add(
                        cursor -> LedgerQueries.topAds(node, call, new Page(PAGE_ROWS, cursor)),
                        CountReads.TopAds::nextCursor,
                        page -> Csv.rows(page.ads().stream()
                                .map(ad -> row(ad.adId(), ad.total(), page.watermarkMs()))
                                .toList()))
                .attachment(Csv.CONTENT_TYPE, "ads-" + advertiserId + ".csv");
    }

    /** In UTC, a day that begins east of Greenwich would read as the day before. */
    private String inBillingZone(long timeMs) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(Instant.ofEpochMilli(timeMs)
                .atOffset(ZoneOffset.ofTotalSeconds(node.spec().calendar().offsetMs(timeMs) / 1000)));
    }

    private static byte[] header(String key) {
        return Csv.rows(List.of(
                List.of(key, "gross_clicks", "voided", "clicks", "cost_micros", "cost", "currency", "watermark")));
    }

    private List<Object> row(Object key, Amounts total, long watermarkMs) {
        return List.of(
                key,
                total.clicks() + total.voided(),
                total.voided(),
                total.clicks(),
                total.costMicros(),
                Money.ofMicros(total.costMicros()),
                node.spec().currency(),
                Instant.ofEpochMilli(watermarkMs));
    }
}
