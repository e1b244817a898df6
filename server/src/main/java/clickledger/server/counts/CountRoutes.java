package clickledger.server.counts;

import clickledger.core.ledger.CountReads;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.time.Instant;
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
     * One minute, hour or day.
     *
     * @param revision only for one ad
     * @param revised whether anything but clicks that were on time has changed it
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Window(
            Instant start,
            long clicks,
            long voided,
            BigInteger costMicros,
            @Nullable Long revision,
            Instant watermark,
            boolean revised) {

        static Window of(CountReads.Window window, boolean ofOneAd) {
            return new Window(
                    Instant.ofEpochMilli(window.startMs()),
                    window.total().clicks(),
                    window.total().voided(),
                    window.total().costMicros(),
                    ofOneAd ? window.revision() : null,
                    Instant.ofEpochMilli(window.watermarkMs()),
                    window.revised());
        }
    }

    record Ads(Instant watermark, List<Ad> ads, @Nullable String nextCursor) {}

    record Ad(Id adId, long clicks, long voided, BigInteger costMicros) {
        static Ad of(CountReads.AdTotal ad) {
            return new Ad(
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
                dashboard("/v1/advertisers/{advertiser}/ads/{ad}/counts", "One ad's counts over time")
                        .query(LedgerQueries.STEP)
                        .atMostRows(LedgerQueries::mostWindows)
                        .json(Counts.class, call -> counts(call, call.id("ad"))),
                dashboard("/v1/advertisers/{advertiser}/counts", "An advertiser's counts over time")
                        .query(LedgerQueries.STEP)
                        .atMostRows(LedgerQueries::mostWindows)
                        .json(Counts.class, call -> counts(call, null)),
                dashboard("/v1/advertisers/{advertiser}/ads", "An advertiser's ads, highest cost first")
                        .json(Ads.class, this::ads));
    }

    private static Route.Builder dashboard(String path, String summary) {
        return LedgerQueries.dashboard(path, summary).paged();
    }

    private CompletableFuture<Counts> counts(Call call, @Nullable Long adId) {
        long advertiserId = call.id("advertiser");
        CountReads.ReadCounts read = LedgerQueries.counts(call, adId, LedgerQueries.page(call));
        return node.forCall(call)
                .askLedger(advertiserId, read)
                .thenCompose(counts -> LedgerQueries.view(
                        counts.windows(),
                        () -> new Counts(
                                Instant.ofEpochMilli(counts.watermarkMs()),
                                counts.windows().stream()
                                        .map(window -> Window.of(window, adId != null))
                                        .toList(),
                                counts.nextCursor())));
    }

    private CompletableFuture<Ads> ads(Call call) {
        return LedgerQueries.topAds(node, call, LedgerQueries.page(call))
                .thenCompose(top -> LedgerQueries.view(
                        top.ads(),
                        () -> new Ads(
                                Instant.ofEpochMilli(top.watermarkMs()),
                                top.ads().stream().map(Ad::of).toList(),
                                top.nextCursor())));
    }
}
