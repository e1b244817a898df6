package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.AttemptRows;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import clickledger.server.admin.auth.Secrets;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ClickLanesTest {
    @Test
    void aReplayThatFillsAShardGetsNoOtherSenderRefused() {
        try (FakeCluster cluster = new FakeCluster()) {
            TestClient replayer = cluster.client();
            TestClient other = otherSender(cluster);
            String old = clicksOnOneShard("old", 10_000);
            replayer.post("/v1/clicks", old);
            replayer.post("/v1/clicks", old);
            Queue<Runnable> releases = new ConcurrentLinkedQueue<>();
            cluster.on(StoreAttempts.class, (shard, request) -> {
                AttemptRows first = new AttemptRows(request.rows());
                if (first.next() && first.toAttempt().clickId().startsWith("new")) {
                    return cluster.store(shard, request);
                }
                CompletableFuture<Stored> answer = new CompletableFuture<>();
                releases.add(() -> answer.complete(cluster.store(shard, request)));
                return answer;
            });

            for (boolean refused = false; !refused; ) {
                int held = releases.size();
                var answer = replayer.send("POST", "/v1/clicks", old.getBytes(UTF_8));
                await().pollInterval(Duration.ofMillis(5)).until(() -> answer.isDone() || releases.size() > held);
                refused = answer.isDone();
            }

            assertThat(other.post("/v1/clicks", clicksOnOneShard("new", 10)).status())
                    .isEqualTo(200);
            releases.forEach(Runnable::run);
        }
    }

    @Test
    void aFloodThatFillsAShardGetsNoModestSenderRefused() {
        try (FakeCluster cluster = new FakeCluster()) {
            TestClient flooder = cluster.client();
            TestClient other = otherSender(cluster);
            byte[] flood = clicksOnOneShard("flood", 10_000).getBytes(UTF_8);
            Queue<Runnable> releases = new ConcurrentLinkedQueue<>();
            cluster.on(StoreAttempts.class, (shard, request) -> {
                AttemptRows first = new AttemptRows(request.rows());
                if (first.next() && first.toAttempt().clickId().startsWith("new")) {
                    return cluster.store(shard, request);
                }
                CompletableFuture<Stored> answer = new CompletableFuture<>();
                releases.add(() -> answer.complete(cluster.store(shard, request)));
                return answer;
            });

            // The first refusals may come before the node has weighed the tokens, and so count the flood as modest.
            for (int refusals = 0; refusals < 40; ) {
                int held = releases.size();
                var answer = flooder.send("POST", "/v1/clicks", flood);
                await().pollInterval(Duration.ofMillis(5)).until(() -> answer.isDone() || releases.size() > held);
                refusals += answer.isDone() ? 1 : 0;
            }

            assertThat(other.post("/v1/clicks", clicksOnOneShard("new", 10)).status())
                    .isEqualTo(200);
            releases.forEach(Runnable::run);
        }
    }

    private static TestClient otherSender(FakeCluster cluster) {
        String secret = Secrets.create();
        String hash = HexFormat.of().formatHex(Secrets.sha256(secret));
        List<Token> tokens = List.of(new Token("edge", Role.INGEST, null, hash, new Token.Act(0, "admin"), null));
        cluster.on(TokenRequests.ReadChanges.class, (_, _) -> new TokenRequests.Changes(tokens, 1, false));
        TestClient other = cluster.client().as(secret);
        await().until(() -> other.get("/v1/whoami").status() == 200);
        return other;
    }

    private static String clicksOnOneShard(String prefix, int count) {
        return GatewayTest.idsOn(0, prefix)
                .limit(count)
                .map(TestClient::click)
                .collect(Collectors.joining(",", "[", "]"));
    }
}
