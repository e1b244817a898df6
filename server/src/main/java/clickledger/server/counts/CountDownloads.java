package clickledger.server.counts;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.TimeRange;
import clickledger.server.http.Call;
import clickledger.server.http.Csv;
import clickledger.server.http.Download;
import clickledger.server.http.Money;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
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
                        .query(LedgerQueries.AD_STEP)
                        .to(Csv.CONTENT_TYPE, call -> LedgerQueries.hasStep(call) ? adSteps(call) : topAds(call)));
    }

    private CompletableFuture<Reply> counts(Call call, @Nullable Long adId) {
        AskedRange asked = LedgerQueries.range(node, call);
        return new Download()
                .add(() -> header("start"))
                .add(
                        cursor -> LedgerQueries.counts(node, call, asked, adId, new Page(PAGE_ROWS, cursor)),
                        CountReads.Counts::nextCursor,
                        page -> Csv.rows(page.windows().stream()
                                .map(window ->
                                        row(window.total(), page.watermarkMs(), asked.withOffset(window.startMs())))
                                .toList()))
                .attachment(
                        Csv.CONTENT_TYPE,
                        "counts-" + call.id("advertiser") + (adId == null ? "" : "-" + adId) + ".csv");
    }

    private CompletableFuture<Reply> topAds(Call call) {
        TimeRange range = LedgerQueries.range(node, call).range();
        return new Download()
                .add(() -> header("ad_id"))
                .add(
                        cursor -> LedgerQueries.topAds(node, call, range, new Page(PAGE_ROWS, cursor)),
                        CountReads.TopAds::nextCursor,
                        page -> Csv.rows(page.ads().stream()
                                .map(ad -> row(ad.total(), page.watermarkMs(), ad.adId()))
                                .toList()))
                .attachment(Csv.CONTENT_TYPE, "ads-" + call.id("advertiser") + ".csv");
    }

    private CompletableFuture<Reply> adSteps(Call call) {
        AskedRange asked = LedgerQueries.range(node, call);
        String name = "ads-" + call.id("advertiser") + "-by-" + Values.nameOf(LedgerQueries.step(call));
        return new Download()
                .add(() -> header("start", "ad_id"))
                .add(
                        cursor -> LedgerQueries.adSteps(node, call, asked, new Page(PAGE_ROWS, cursor)),
                        CountReads.AdSteps::nextCursor,
                        page -> Csv.rows(page.ads().stream()
                                .map(step -> row(
                                        step.ad().total(),
                                        page.watermarkMs(),
                                        asked.withOffset(step.startMs()),
                                        step.ad().adId()))
                                .toList()))
                .attachment(Csv.CONTENT_TYPE, name + ".csv");
    }

    private static byte[] header(String... keys) {
        List<String> names = new ArrayList<>(List.of(keys));
        Collections.addAll(names, "gross_clicks", "voided", "clicks", "cost_micros", "cost", "currency", "watermark");
        return Csv.rows(List.of(names));
    }

    private List<Object> row(Amounts total, long watermarkMs, Object... keys) {
        List<Object> row = new ArrayList<>(List.of(keys));
        Collections.addAll(
                row,
                total.clicks() + total.voided(),
                total.voided(),
                total.clicks(),
                total.costMicros(),
                Money.ofMicros(total.costMicros()),
                node.spec().currency(),
                Instant.ofEpochMilli(watermarkMs));
        return row;
    }
}
