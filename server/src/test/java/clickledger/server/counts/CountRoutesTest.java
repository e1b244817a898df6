package clickledger.server.counts;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.ledger.CountReads;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CountRoutesTest {
    private static final int CHARTS = 300;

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
