package clickledger.bench.check;

import static java.util.stream.Gatherers.mapConcurrent;

import clickledger.bench.check.Expected.Window;
import clickledger.bench.traffic.Traffic;
import clickledger.client.ClickLedgerClient;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Compares the dashboards with what is expected. */
final class CountCheck {
    private static final int CONCURRENT_READS = 64;

    private final ClickLedgerClient client;
    private final Expected expected;
    private final Traffic traffic;
    private final Mismatches differences;

    record Sums(int advertisers, ClickTotals expected, ClickTotals counted) {
        Sums plus(Sums other) {
            return new Sums(
                    advertisers + other.advertisers, expected.plus(other.expected), counted.plus(other.counted));
        }
    }

    CountCheck(ClickLedgerClient client, Expected expected, Mismatches differences) {
        this.client = client;
        this.expected = expected;
        this.traffic = expected.traffic;
        this.differences = differences;
    }

    /** With a limit, half of it goes to the busiest advertisers and half is spread over the rest. */
    Sums advertisers(int limit) {
        int all = expected.advertisers.size();
        int stride = limit >= all ? 1 : Math.ceilDiv(all, Math.max(1, limit / 2));
        return IntStream.range(0, all)
                .filter(advertiser -> advertiser < limit / 2 || (all - 1 - advertiser) % stride == 0)
                .boxed()
                .gather(mapConcurrent(CONCURRENT_READS, this::advertiser))
                .reduce(new Sums(0, ClickTotals.ZERO, ClickTotals.ZERO), Sums::plus);
    }

    private Sums advertiser(int advertiser) {
        long id = traffic.advertiserId(advertiser);
        ClickTotals counted = counts("/v1/advertisers/" + id, "day")
                .map(ClickTotals::ofWindow)
                .reduce(ClickTotals.ZERO, ClickTotals::plus);
        differences.compare("advertiser " + id, expected.advertisers.get(advertiser), counted);
        return new Sums(1, expected.advertisers.get(advertiser), counted);
    }

    /** Returns how many windows were compared. */
    int windows() {
        Map<Window, ClickTotals> counted = new ConcurrentHashMap<>();
        expected.sampledAds.stream()
                .boxed()
                .gather(mapConcurrent(CONCURRENT_READS, this::windowsOf))
                .forEach(counted::putAll);
        return differences.compareAll(
                expected.windows,
                counted,
                window -> path(window.ad()) + " at " + Instant.ofEpochMilli(window.startMs()));
    }

    private Map<Window, ClickTotals> windowsOf(int ad) {
        Map<Window, ClickTotals> windows = new ConcurrentHashMap<>();
        counts(path(ad), "minute").forEach(window -> {
            long startMs = Instant.parse(window.required("start").asString()).toEpochMilli();
            windows.merge(new Window(ad, startMs), ClickTotals.ofWindow(window), ClickTotals::plus);
        });
        return windows;
    }

    private String path(int ad) {
        return "/v1/advertisers/" + traffic.advertiserId(traffic.population().ownerOf(ad)) + "/ads/" + traffic.adId(ad);
    }

    private Stream<JsonNode> counts(String owner, String step) {
        String range = "from=" + expected.fromMs() + "&to=" + expected.toMs();
        return client.list(owner + "/counts?" + range + "&step=" + step + "&limit=10000", "windows");
    }
}
