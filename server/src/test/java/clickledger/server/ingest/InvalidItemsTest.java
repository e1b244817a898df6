package clickledger.server.ingest;

import static clickledger.server.http.TestClient.click;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.HttpLimits;
import clickledger.server.http.TestClient.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three bytes make an invalid item, so a small request can have a large answer. */
class InvalidItemsTest {
    private static final int BUDGET_BYTES = 1 << 20;

    @AutoClose
    private final FakeCluster cluster =
            new FakeCluster(new HttpLimits(BUDGET_BYTES, 16 << 20, 100, 600_000, 600_000, 600_000), List.of());

    @Test
    void theAnswersOfRequestsThatWaitForAShardStayWithinTheBudget() {
        CompletableFuture<Void> recovered = new CompletableFuture<>();
        cluster.on(StoreAttempts.class, (shard, rows) -> recovered.thenApply(_ -> cluster.store(shard, rows)));
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        for (int request = 0; request < 30; request++) {
            answers.add(send("/v1/clicks", "{}\n".repeat(1500) + click("good-" + request)));
            await().pollInterval(Duration.ofMillis(5))
                    .until(() -> answers.size()
                            == cluster.asked(StoreAttempts.class).size()
                                    + answers.stream()
                                            .filter(CompletableFuture::isDone)
                                            .count());
        }
        recovered.complete(null);

        List<Answer> taken = answers.stream()
                .map(CompletableFuture::join)
                .filter(answer -> answer.status() != 429)
                .toList();
        assertThat(taken)
                .isNotEmpty()
                .allMatch(answer -> answer.status() == 422)
                .hasSameSizeAs(cluster.attempts);
        assertThat(taken.stream().mapToInt(answer -> answer.text().length()).sum())
                .isLessThan(BUDGET_BYTES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/clicks", "/v1/verdicts", "/v1/backfill?name=late", "/v1/credits"})
    void everyKindOfWriteNeedsRoomForThem(String path) {
        assertThat(send(path, "{}\n".repeat(10)).join().status()).isEqualTo(422);
        assertThat(send(path, "{}\n".repeat(10_000)).join().status()).isEqualTo(429);
    }

    private CompletableFuture<Answer> send(String path, String lines) {
        return cluster.client().send("POST", path, lines.getBytes(UTF_8), "Content-Type", "application/x-ndjson");
    }
}
