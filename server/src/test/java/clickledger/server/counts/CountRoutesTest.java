package clickledger.server.counts;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.TimeRange;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CountRoutesTest {
    private static final int CHARTS = 300;
    private static final String DAY = "from=2027-01-05&to=2027-01-06";

    @Test
    void aDateBeginsInTheAskedZoneAndWhatCantBeCountedIsRefused() {
        try (FakeCluster cluster = new FakeCluster()) {
            cluster.on(CountReads.ReadCounts.class, (_, _) -> new CountReads.Counts(NOW_MS, List.of(), null));

            assertThat(List.of("UTC", "America/New_York", "America/Havana", "+05:45", "%2B05:45"))
                    .map(zone -> rangeOf(cluster, "from=2027-03-14&to=2027-03-15&zone=" + zone))
                    .containsExactly(
                            "2027-03-14T00:00:00Z PT24H",
                            "2027-03-14T05:00:00Z PT23H",
                            "2027-03-14T05:00:00Z PT23H",
                            "2027-03-13T18:15:00Z PT24H",
                            "2027-03-13T18:15:00Z PT24H");
            assertThat(rangeOf(cluster, "from=0000-01-01&to=9999-12-31&zone=Europe/Berlin&step=month"))
                    .isNotEmpty();
            assertThat(cluster.asked(CountReads.ReadCounts.class)
                            .getLast()
                            .zone()
                            .offsets())
                    .hasSizeLessThan(210);
            Map.of(
                            "counts?" + DAY + "&zone=Mars/Olympus",
                            "a name such as Asia/Tokyo",
                            "counts.csv?" + DAY + "&zone=-01:00:30",
                            "whole minutes",
                            "counts?from=2027-02-30&to=2027-03-01",
                            "must be a date",
                            "ads?from=2027-01-05&to=2027-01-05",
                            "give the next date",
                            "ads.csv?" + DAY + "&step=minute",
                            "by hour, day or month")
                    .forEach((query, cause) -> assertRefused(cluster, "/v1/advertisers/1/" + query, 400, cause));
        }
    }

    private static String rangeOf(FakeCluster cluster, String query) {
        assertThat(cluster.client().get("/v1/advertisers/1/counts?" + query).status())
                .isEqualTo(200);
        TimeRange range = cluster.asked(CountReads.ReadCounts.class).getLast().range();
        return Instant.ofEpochMilli(range.fromMs()) + " " + Duration.ofMillis(range.toMs() - range.fromMs());
    }

    private static void assertRefused(FakeCluster cluster, String path, int status, String cause) {
        TestClient.Answer answer = cluster.client().get(path);
        assertThat(answer.status()).as(path).isEqualTo(status);
        assertThat(answer.detail()).contains(cause);
    }

    @Test
    void hundredsOfOneTokensChartsAreUnderWayAtOnce() {
        CompletableFuture<CountReads.Counts> counts = new CompletableFuture<>();
        try (FakeCluster cluster = new FakeCluster()) {
            cluster.on(CountReads.ReadCounts.class, (_, _) -> counts);
            TestClient client = cluster.client();
            String path = "/v1/advertisers/1/ads/1/counts?from=" + (NOW_MS - 3_600_000) + "&to=" + NOW_MS;
            List<CompletableFuture<Integer>> statuses = Stream.generate(() ->
                            CompletableFuture.supplyAsync(() -> client.get(path).status(), Thread::startVirtualThread))
                    .limit(CHARTS)
                    .toList();

            await().until(() -> cluster.asked(CountReads.ReadCounts.class).size() == CHARTS);

            counts.complete(new CountReads.Counts(NOW_MS, List.of(), null));
            assertThat(statuses).map(CompletableFuture::join).containsOnly(200);
        }
    }
}
