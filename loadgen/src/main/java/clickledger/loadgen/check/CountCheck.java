package clickledger.loadgen.check;

import static java.util.stream.Gatherers.mapConcurrent;

import clickledger.client.ClickLedgerClient;
import clickledger.loadgen.check.Expected.Window;
import clickledger.loadgen.traffic.Traffic;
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
    private final Differences differences;

    record Sums(int advertisers, Amounts expected, Amounts counted) {
        Sums plus(Sums other) {
            return new Sums(
                    advertisers + other.advertisers, expected.plus(other.expected), counted.plus(other.counted));
        }
    }

    CountCheck(ClickLedgerClient client, Expected expected, Differences differences) {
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
                .reduce(new Sums(0, Amounts.ZERO, Amounts.ZERO), Sums::plus);
    }

    private Sums advertiser(int advertiser) {
        long id = traffic.advertiserId(advertiser);
        Amounts counted =
                counts("/v1/advertisers/" + id, "day").map(Amounts::ofWindow).reduce(Amounts.ZERO, Amounts::plus);
        differences.compare("advertiser " + id, expected.advertisers.get(advertiser), counted);
        return new Sums(1, expected.advertisers.get(advertiser), counted);
    }

    /** Returns how many windows were compared. */
    int windows() {
        Map<Window, Amounts> counted = new ConcurrentHashMap<>();
        expected.sampledAds.stream()
                .boxed()
                .gather(mapConcurrent(CONCURRENT_READS, this::windowsOf))
                .forEach(counted::putAll);
        return differences.compareAll(
                expected.windows,
                counted,
                window -> path(window.ad()) + " at " + Instant.ofEpochMilli(window.startMs()));
    }

    private Map<Window, Amounts> windowsOf(int ad) {
        Map<Window, Amounts> windows = new ConcurrentHashMap<>();
        counts(path(ad), "minute").forEach(window -> {
            long startMs = Instant.parse(window.required("start").asString()).toEpochMilli();
            windows.merge(new Window(ad, startMs), Amounts.ofWindow(window), Amounts::plus);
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
