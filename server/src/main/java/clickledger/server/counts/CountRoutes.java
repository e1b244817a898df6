package clickledger.server.counts;

import clickledger.core.ledger.CountReads;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The dashboard's reads. */
public final class CountRoutes {

    private final NodeServices node;

    record Counts(
            Instant watermark,
            List<Window> windows,
            @Nullable String nextCursor) {}

    /**
     * One minute, hour, day or month.
     *
     * @param date on which a day or month begins in the zone
     * @param revision only for one ad
     * @param revised whether anything but clicks that were on time has changed it
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Window(
            Instant start,
            @Nullable LocalDate date,
            long clicks,
            long voided,
            BigInteger costMicros,
            @Nullable Long revision,
            Instant watermark,
            boolean revised) {

        static Window of(CountReads.Window window, @Nullable LocalDate date, boolean ofOneAd) {
            return new Window(
                    Instant.ofEpochMilli(window.startMs()),
                    date,
                    window.total().clicks(),
                    window.total().voided(),
                    window.total().costMicros(),
                    ofOneAd ? window.revision() : null,
                    Instant.ofEpochMilli(window.watermarkMs()),
                    window.revised());
        }
    }

    record Ads(Instant watermark, List<Ad> ads, @Nullable String nextCursor) {}

    /** {@code start} and {@code date} are a {@link Window}'s, and are there only if a step was asked for. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Ad(
            @Nullable Instant start,
            @Nullable LocalDate date,
            Id adId,
            long clicks,
            long voided,
            BigInteger costMicros) {
        static Ad of(@Nullable Instant start, @Nullable LocalDate date, CountReads.AdTotal ad) {
            return new Ad(
                    start,
                    date,
                    new Id(ad.adId()),
                    ad.total().clicks(),
                    ad.total().voided(),
                    ad.total().costMicros());
        }
    }

    public CountRoutes(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                overTime("/v1/advertisers/{advertiser}/ads/{ad}/counts", "One ad's counts over time")
                        .json(Counts.class, call -> counts(call, call.id("ad"))),
                overTime("/v1/advertisers/{advertiser}/counts", "An advertiser's counts over time")
                        .json(Counts.class, call -> counts(call, null)),
                dashboard(
                                "/v1/advertisers/{advertiser}/ads",
                                "An advertiser's ads, highest cost first, or step by step")
                        .query(LedgerQueries.AD_STEP)
                        .json(Ads.class, call -> LedgerQueries.hasStep(call) ? adSteps(call) : topAds(call)));
    }

    private Route.Builder overTime(String path, String summary) {
        return dashboard(path, summary)
                .query(LedgerQueries.STEP)
                .atMostRows(call -> LedgerQueries.mostWindows(node, call));
    }

    private static Route.Builder dashboard(String path, String summary) {
        return LedgerQueries.dashboard(path, summary).paged();
    }

    private CompletableFuture<Counts> counts(Call call, @Nullable Long adId) {
        AskedRange asked = LedgerQueries.range(node, call);
        CountReads.Step step = LedgerQueries.step(call);
        return LedgerQueries.counts(node, call, asked, adId, LedgerQueries.page(call))
                .thenCompose(counts -> LedgerQueries.view(
                        counts.windows(),
                        () -> new Counts(
                                Instant.ofEpochMilli(counts.watermarkMs()),
                                counts.windows().stream()
                                        .map(window ->
                                                Window.of(window, asked.dateOf(window.startMs(), step), adId != null))
                                        .toList(),
                                counts.nextCursor())));
    }

    private CompletableFuture<Ads> topAds(Call call) {
        return LedgerQueries.topAds(node, call, LedgerQueries.range(node, call).range(), LedgerQueries.page(call))
                .thenCompose(top -> LedgerQueries.view(
                        top.ads(),
                        () -> new Ads(
                                Instant.ofEpochMilli(top.watermarkMs()),
                                top.ads().stream()
                                        .map(ad -> Ad.of(null, null, ad))
                                        .toList(),
                                top.nextCursor())));
    }

    private CompletableFuture<Ads> adSteps(Call call) {
        AskedRange asked = LedgerQueries.range(node, call);
        CountReads.Step step = LedgerQueries.step(call);
        return LedgerQueries.adSteps(node, call, asked, LedgerQueries.page(call))
                .thenCompose(page -> LedgerQueries.view(
                        page.ads(),
                        () -> new Ads(
                                Instant.ofEpochMilli(page.watermarkMs()),
                                page.ads().stream()
                                        .map(row -> Ad.of(
                                                Instant.ofEpochMilli(row.startMs()),
                                                asked.dateOf(row.startMs(), step),
                                                row.ad()))
                                        .toList(),
                                page.nextCursor())));
    }
}
