package clickledger.server.ingest;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static clickledger.server.http.TestClient.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.growth.WritePart;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient.Answer;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A write that is cut again is answered by shards whose stamps differ. */
class CutWriteTest {
    private static final long MINUTE_MS = 60_000;
    private static final long HOUR_MS = 60 * MINUTE_MS;

    private final FakeCluster cluster = new FakeCluster();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRejectionNamesTheDistanceFromItsOwnShardsStampEvenAfterTwoCuts() {
        cluster.on(
                StoreAttempts.class,
                (_, write) -> joined(
                        write,
                        one(ItemStatus.IN_FUTURE, NOW_MS + MINUTE_MS),
                        joined(
                                write,
                                one(ItemStatus.IN_FUTURE, NOW_MS),
                                one(ItemStatus.TOO_OLD, NOW_MS + 26 * HOUR_MS))));

        Answer answer = post("/v1/clicks", 3, id -> click(id, NOW_MS + HOUR_MS));

        assertThat(answer.json().findValuesAsString("detail"))
                .containsExactly(
                        "event_time is 59 min ahead of the cluster time, 2027-01-05T12:01:00Z; the limit is 5 min",
                        "event_time is 1 h ahead of the cluster time, 2027-01-05T12:00:00Z; the limit is 5 min",
                        "event_time is 25 h old; the limit is 24 h");
    }

    @Test
    void aVoidIsCalledUnmatchedOnlyIfItsOwnShardCanNoLongerTakeTheClick() {
        cluster.on(
                StoreVerdicts.class,
                (_, write) -> write.despiteAnotherTry(joined(
                        write, one(ItemStatus.PENDING, NOW_MS), one(ItemStatus.PENDING, NOW_MS + 72 * HOUR_MS))));

        Answer answer = post("/v1/verdicts", 2, id -> """
                {"verdict_id": "v", "click_id": "%s", "action": "void", "event_time": "%s"}""".formatted(id, Instant.ofEpochMilli(NOW_MS)));

        assertThat(answer.json().get("pending").asInt()).isEqualTo(2);
        assertThat(answer.json().at("/results/0").has("code")).isFalse();
        assertThat(answer.json().at("/results/1/code").asString()).isEqualTo("unmatched");
    }

    private Answer post(String path, int items, UnaryOperator<String> item) {
        String body = GatewayTest.idsOn(0, "c").limit(items).map(item).collect(Collectors.joining(",", "[", "]"));
        return cluster.client().post(path, body);
    }

    private static Stored one(ItemStatus status, long stampMs) {
        return new Stored(stampMs, new byte[] {status.code()});
    }

    /** One shard answers for the first item, and another for the rest. */
    private static Stored joined(Request<Stored> write, Stored first, Stored rest) {
        Shards shards = (Shards) Proxy.newProxyInstance(
                Shards.class.getClassLoader(),
                new Class<?>[] {Shards.class},
                (_, _, arguments) ->
                        CompletableFuture.completedFuture(arguments[0].equals(ShardId.click(0)) ? first : rest));
        List<Integer> others =
                IntStream.rangeClosed(1, rest.statuses().length).boxed().toList();
        List<WritePart> parts = List.of(
                new WritePart(ShardId.click(0), List.of(0), write), new WritePart(ShardId.click(1), others, write));
        return WritePart.sendAll(parts, shards, 1000).join();
    }
}
