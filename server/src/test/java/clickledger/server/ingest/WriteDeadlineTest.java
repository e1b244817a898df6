package clickledger.server.ingest;

import static clickledger.server.http.TestClient.click;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.credits.CreditRequests;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.HttpLimits;
import clickledger.server.http.TestClient.Answer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The calls to the shards never end, as if the loops that time them were held up. */
class WriteDeadlineTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(FakeCluster.limitsWithWriteMs(1_000), List.of());

    @Test
    void clicksAreAnsweredAsUnknownAndMayStillBeStored() {
        CompletableFuture<Void> released = new CompletableFuture<>();
        cluster.on(StoreAttempts.class, (shard, rows) -> released.thenApply(_ -> cluster.store(shard, rows)));

        Answer answer = cluster.client().post("/v1/clicks", "[" + click("a") + ",{}," + click("b") + "]");

        assertThat(answer.status()).isEqualTo(503);
        assertThat(codes(answer)).containsExactly("unknown", "invalid", "unknown");
        released.complete(null);
        await().until(() -> cluster.attempts.size() == 2);
    }

    @Test
    void soAreVerdicts() {
        cluster.on(StoreVerdicts.class, (_, _) -> new CompletableFuture<>());

        Answer answer = cluster.client().post("/v1/verdicts", """
                {"verdict_id": "v", "click_id": "c", "action": "void"}""");

        assertThat(codes(answer)).containsExactly("unknown");
    }

    @Test
    void creditsAreAnsweredToo() {
        cluster.on(CreditRequests.Store.class, (_, _) -> new CompletableFuture<>());

        Answer answer = cluster.client().post("/v1/credits", """
                {"credit_id": "a", "advertiser_id": 17, "amount_micros": -5, "kind": "pricing", "reason": "why"}""");

        // On a slow machine no time may be left to send it.
        assertThat(codes(answer)).singleElement().isIn("unknown", "overloaded");
    }

    /** Other tests set a limit of their own. */
    @Test
    void aNodesLimitLeavesTimeToAnswerWithinThePromisedFiveSeconds() {
        assertThat(HttpLimits.forHeap(1L << 30).writeMs()).isLessThanOrEqualTo(4_500);
    }

    private static List<String> codes(Answer answer) {
        return answer.json().get("results").findValuesAsString("code");
    }
}
