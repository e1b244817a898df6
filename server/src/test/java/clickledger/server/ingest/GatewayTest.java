package clickledger.server.ingest;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static clickledger.server.http.TestClient.click;
import static clickledger.server.http.TestClient.gzip;
import static clickledger.server.http.TestClient.parse;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import clickledger.server.http.TestClient.Answer;
import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayTest {
    private static final String TYPE = "Content-Type";
    private static final String NDJSON = "application/x-ndjson";

    private final FakeCluster cluster = new FakeCluster();
    private final TestClient client = cluster.client();

    @AfterEach
    void stop() {
        cluster.close();
    }

    static Stream<String> idsOn(int shard, String prefix) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(id -> FakeCluster.SPEC.initialMap().clickShardOf(id).index() == shard);
    }

    private static String array(Stream<String> ids) {
        return ids.map(TestClient::click).collect(Collectors.joining(",", "[", "]"));
    }

    private static String clicks(int count) {
        return array(IntStream.range(0, count).mapToObj(i -> "c" + i));
    }

    @Test
    void takesEveryForm() {
        List<Answer> answers = List.of(
                client.post("/v1/clicks", click("object")),
                client.post("/v1/clicks", "\uFEFF [" + click("array") + "]\r\n"),
                client.post("/v1/clicks", click("untyped").getBytes(UTF_8)),
                client.post(
                        "/v1/clicks", click("lines").getBytes(UTF_8), TYPE, "Application/X-NDJSON; charset=\"UTF-8\""),
                client.post(
                        "/v1/clicks", gzip(click("gzip").getBytes(UTF_8)), TYPE, NDJSON, "Content-Encoding", "gzip"),
                client.post(
                        "/v1/clicks",
                        click("latin").replace("}", ",\"source\":\"é\"}").getBytes(ISO_8859_1),
                        TYPE,
                        "application/json;charset=ISO-8859-1"));

        assertThat(answers).allSatisfy(answer -> {
            assertThat(answer.status()).isEqualTo(200);
            assertThat(answer.text())
                    .isEqualTo("{\"accepted\":1,\"duplicate\":0,\"rejected\":0,\"retry\":0,\"results\":[]}");
        });
        assertThat(cluster.attempts).hasSize(6).endsWith(new Attempt("latin", 17, 4211, NOW_MS, 250_000, "é"));
    }

    @Test
    void takesWholeZstdWithinItsLimits() {
        byte[] packed = Zstd.compress(click("z").getBytes(UTF_8));
        byte[] hugeWindow = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD, 0, (byte) 0x88, 8, 0, 0, '[', 9, 0, 0, ']'};

        for (int length = 1; length < packed.length; length++) {
            assertThat(postZstd(Arrays.copyOf(packed, length)).detail()).contains("not valid zstd");
        }
        assertThat(postZstd(Arrays.copyOf(packed, packed.length + 1)).detail()).contains("not valid zstd");
        assertThat(postZstd(hugeWindow).detail()).contains("too much memory");
        assertThat(postZstd(Zstd.compress(new byte[17 << 20])).status()).isEqualTo(413);
        assertThat(cluster.attempts).isEmpty();
        assertThat(postZstd(packed).status()).isEqualTo(200);
        assertThat(cluster.attempts).hasSize(1);
    }

    private Answer postZstd(byte[] body) {
        return client.post("/v1/clicks", body, "Content-Encoding", "zstd");
    }

    @Test
    void aShipperMayAskForSuccessDespiteRejectionsButNeverDespiteARetry() {
        String body = "[" + click("a").replace("250000", "\"250000\"") + ",{}]";

        assertThat(client.post("/v1/clicks?on_rejected=skip", body).status()).isEqualTo(400);
        Answer answer = client.post("/v1/clicks?on_rejected=continue", body);
        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.json().get("rejected").asInt()).isOne();
        assertThat(cluster.attempts).containsExactly(new Attempt("a", 17, 4211, NOW_MS, 250_000, null));

        cluster.on(
                StoreAttempts.class,
                (_, _) -> CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNKNOWN, "why")));
        assertThat(client.post("/v1/clicks?on_rejected=continue", body).status())
                .isEqualTo(503);
    }

    @Test
    void aShippersAnswerFitsInWhatFluentBitReadsAndStillTellsOfARejection() {
        String body = (click("a") + "\n").repeat(5000) + "{}\n";

        Answer answer = client.post("/v1/clicks?on_rejected=continue", body.getBytes(UTF_8), TYPE, NDJSON);

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.json().toString()).hasSizeLessThan(2000);
        assertThat(answer.json().get("duplicate").asInt()).isEqualTo(4999);
        assertThat(answer.json().get("results").findValuesAsString("index"))
                .startsWith("1", "2")
                .endsWith("5000");
    }

    @ParameterizedTest
    @CsvSource({"{}", "not json"})
    void noNumberOfBadLinesHoldsUpAShippersGoodOne(String bad) {
        String body = (bad + "\n").repeat(20_000) + click("good");

        Answer answer = client.post("/v1/clicks?on_rejected=continue", body.getBytes(UTF_8), TYPE, NDJSON);

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.json().toString()).hasSizeLessThan(2000);
        assertThat(answer.json().get("rejected").asInt()).isEqualTo(20_000);
        assertThat(cluster.attempts).map(Attempt::clickId).containsExactly("good");
    }

    @Test
    void aShippersAnswerNamesEveryItemToSendAgain() {
        cluster.on(
                StoreAttempts.class,
                (_, _) -> CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNKNOWN, "why")));

        assertThat(client.post("/v1/clicks?on_rejected=continue", clicks(500))
                        .json()
                        .get("results"))
                .hasSize(500);
    }

    @Test
    void theFirstCopyWinsInARequestOfManyParts() {
        Stream<String> ids =
                Stream.concat(idsOn(0, "c").limit(25_000), idsOn(0, "c").limit(1));

        assertThat(client.post("/v1/clicks", array(ids)).json().get("results"))
                .isEqualTo(parse("[{\"index\":25000,\"status\":\"duplicate\"}]"));
        assertThat(client.post("/v1/clicks", "[" + "{},".repeat(10_001) + click("x") + "]")
                        .detail())
                .contains("over 10000 items are invalid", "click_id is missing");
    }

    @Test
    void aRetractionThatMayHaveMissedHasACodeOfItsOwn() {
        cluster.on(StoreVerdicts.class, (_, _) -> new Stored(NOW_MS, new byte[] {Stored.MAY_HAVE_MISSED}));

        Answer answer = client.post(
                "/v1/verdicts", "{\"verdict_id\":\"v\",\"click_id\":\"c\",\"action\":\"retract_if_found\"}");

        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.json().at("/results/0/code").asString()).isEqualTo("may_be_repeat");
    }

    @Test
    void listsEveryItemThatIsNotAcceptedInOrder() {
        client.post("/v1/clicks", click("c1"));
        String body = String.join(
                ",",
                click("c2"),
                click("c1"),
                click("old", NOW_MS - 31 * 3_600_000),
                click("c3"),
                "{}",
                click("c3"),
                click("early", NOW_MS + 300_001));

        Answer answer = client.post("/v1/clicks", "[" + body + "]");

        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.json()).isEqualTo(parse("""
                {"accepted": 2, "duplicate": 2, "rejected": 3, "retry": 0, "results": [
                 {"index": 1, "status": "duplicate"},
                 {"index": 2, "status": "rejected", "code": "too_old", "detail": "event_time is 31 h old; the limit is 24 h"},
                 {"index": 4, "status": "rejected", "code": "invalid", "detail": "click_id is missing"},
                 {"index": 5, "status": "duplicate"},
                 {"index": 6, "status": "rejected", "code": "in_future", "detail":
                  "event_time is 5 min 1 ms ahead of the cluster time, 2027-01-05T12:00:00Z; the limit is 5 min"}]}"""));
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, 429, overloaded", "UNAVAILABLE, 503, unavailable", "UNKNOWN, 503, unknown"})
    void aFailingShardCostsOnlyItsOwnItems(Refusal.Code failure, int status, String code) {
        cluster.on(
                StoreAttempts.class,
                (shard, rows) -> shard.index() == 1
                        ? CompletableFuture.failedFuture(new Refusal(failure, "why"))
                        : cluster.store(shard, rows));
        String items =
                array(Stream.of(0, 1, 2).flatMap(shard -> idsOn(shard, "c").limit(1)));

        Answer answer = client.post("/v1/clicks", items.replace("]", ",{}]"));

        assertThat(answer.status()).isEqualTo(status);
        assertThat(answer.header("Retry-After")).isEqualTo("1");
        assertThat(answer.json().get("accepted").asInt()).isEqualTo(2);
        assertThat(answer.json().at("/results/0"))
                .isEqualTo(parse("{\"index\":1,\"status\":\"retry\",\"code\":\"" + code + "\",\"detail\":\"why\"}"));
    }

    @Test
    void aRejectionThatAnotherTryMayUndoIsToBeSentAgain() {
        Stored waiting = new Stored(NOW_MS, new byte[] {ItemStatus.TOO_MANY_WAITING.code()});
        cluster.on(StoreVerdicts.class, (_, voids) -> voids.despiteAnotherTry(waiting));
        cluster.on(StoreAttempts.class, (shard, rows) -> rows.despiteAnotherTry(cluster.store(shard, rows)));
        List<String> ids = idsOn(0, "c").limit(3).toList();

        Answer clicks = client.post(
                "/v1/clicks",
                "[" + click(ids.get(0), NOW_MS + 300_001) + "," + click(ids.get(1), NOW_MS - 86_400_001) + ","
                        + click(ids.get(2)) + "]");
        Answer voids = client.post("/v1/verdicts", "{\"verdict_id\":\"v\",\"click_id\":\"c\",\"action\":\"void\"}");

        assertThat(clicks.json().get("accepted").asInt()).isOne();
        assertThat(clicks.json().get("retry").asInt()).isEqualTo(2);
        assertThat(List.of(clicks, voids)).allSatisfy(answer -> {
            assertThat(answer.status()).isEqualTo(503);
            assertThat(answer.json().at("/results/0").toString()).contains("retry", "unknown", "may be stored");
        });
    }

    @Test
    void theLimitsAreExactAndABodyOverThemStoresNothing() {
        String padded = click("big") + " ".repeat((16 << 20) - click("big").length());
        byte[] bomb = gzip((padded + " ").getBytes(UTF_8));

        assertThat(client.post("/v1/clicks", clicks(100_001)).status()).isEqualTo(413);
        assertThat(client.post("/v1/clicks", padded + " ").status()).isEqualTo(413);
        assertThat(client.post("/v1/clicks", bomb, "Content-Encoding", "gzip").status())
                .isEqualTo(413);
        assertThat(cluster.attempts).isEmpty();

        assertThat(client.post("/v1/clicks", clicks(100_000))
                        .json()
                        .get("accepted")
                        .asInt())
                .isEqualTo(100_000);
        assertThat(cluster.asked(StoreAttempts.class)).allMatch(message -> message.count() <= 10_000);
        assertThat(client.post("/v1/clicks", padded).status()).isEqualTo(200);
        assertThat(client.post("/v1/clicks", gzip(padded.getBytes(UTF_8)), "Content-Encoding", "gzip")
                        .status())
                .isEqualTo(200);
        assertThat(client.post("/v1/clicks", "[]").status()).isEqualTo(200);
    }

    @Test
    void refusesWhatItCannotRead() {
        byte[] body = click("a").getBytes(UTF_8);
        byte[] badChecksum = gzip(body);
        badChecksum[badChecksum.length - 6] ^= 1;

        assertThat(client.post("/v1/clicks", body, TYPE, "text/csv").status()).isEqualTo(415);
        assertThat(client.post("/v1/clicks", body, "Content-Encoding", "br").status())
                .isEqualTo(415);
        assertThat(client.post("/v1/clicks", body, "Content-Encoding", "gzip").detail())
                .contains("not valid gzip");
        Answer damaged = client.post("/v1/clicks", badChecksum, "Content-Encoding", "gzip");
        assertThat(damaged.status()).isEqualTo(400);
        assertThat(damaged.header(TYPE)).isEqualTo("application/problem+json");
        assertThat(cluster.attempts).isEmpty();
    }

    @Test
    void takesGzipOfSeveralMembersOnlyIfEachIsWhole() {
        byte[] first = gzip((click("a") + "\n").getBytes(UTF_8));
        byte[] second = gzip((click("b") + "\n").getBytes(UTF_8));
        byte[] both = ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
        List<byte[]> damaged = new ArrayList<>();
        for (int length = first.length + 1; length < both.length; length++) {
            damaged.add(Arrays.copyOf(both, length));
        }
        for (int at : new int[] {first.length, first.length + 1, first.length + 2, both.length - 1}) {
            damaged.add(both.clone());
            damaged.getLast()[at] ^= 1;
        }

        assertThat(damaged)
                .map(body -> client.post("/v1/clicks", body, TYPE, NDJSON, "Content-Encoding", "gzip"))
                .allMatch(answer -> answer.status() == 400 && answer.detail().contains("not valid gzip"));
        assertThat(cluster.attempts).isEmpty();
        client.post("/v1/clicks", both, TYPE, NDJSON, "Content-Encoding", "gzip");
        assertThat(cluster.attempts).hasSize(2);
    }

    @Test
    void aQueryThatAWriteWouldIgnoreStoresNothing() {
        assertThat(client.post("/v1/clicks?dry_run=true", click("a")).detail())
                .contains("'dry_run'; the nearest is on_rejected (it takes on_rejected)");
        assertThat(cluster.attempts).isEmpty();
    }

    @Test
    void concurrentRequestsEachGetTheirOwnResults() {
        List<CompletableFuture<Answer>> answers = IntStream.range(0, 200)
                .mapToObj(request ->
                        array(IntStream.range(0, 30).mapToObj(i -> request + "-" + (i == 1 + request % 29 ? 0 : i))))
                .map(body -> client.send("POST", "/v1/clicks", body.getBytes(UTF_8)))
                .toList();

        for (int request = 0; request < answers.size(); request++) {
            assertThat(answers.get(request).join().json().get("results"))
                    .isEqualTo(parse("[{\"index\":" + (1 + request % 29) + ",\"status\":\"duplicate\"}]"));
        }
        assertThat(cluster.attempts).hasSize(6_000);
    }

    @Test
    void aLateClickIsExplainedByItsOwnTimeWhenRequestsShareAMessage() {
        List<CompletableFuture<Answer>> answers = IntStream.range(25, 125)
                .mapToObj(hours ->
                        "[" + click("new" + hours) + "," + click("old" + hours, NOW_MS - hours * 3_600_000L) + "]")
                .map(body -> client.send("POST", "/v1/clicks", body.getBytes(UTF_8)))
                .toList();

        for (int i = 0; i < answers.size(); i++) {
            assertThat(answers.get(i).join().json().at("/results/0/detail").asString())
                    .startsWith("event_time is " + (25 + i) + " h old");
        }
    }

    @Test
    void aShardThatStopsAnsweringHoldsABoundedNumberOfClicksAndLetsTheOthersWork() {
        CompletableFuture<Void> recovered = new CompletableFuture<>();
        cluster.on(
                StoreAttempts.class,
                (shard, rows) -> shard.index() == 0
                        ? recovered.thenApply(_ -> cluster.store(shard, rows))
                        : cluster.store(shard, rows));
        byte[] body = array(idsOn(0, "held").limit(10_000)).getBytes(UTF_8);
        List<CompletableFuture<Answer>> held = new ArrayList<>();
        while (held.size() < 14) {
            held.add(client.send("POST", "/v1/clicks", body));
            await().until(() -> cluster.asked(StoreAttempts.class).size() == held.size());
        }

        Supplier<String> mixed = () -> array(Stream.of(0, 1)
                .flatMap(shard -> idsOn(shard, cluster.attempts.size() + "-").limit(1)));
        Answer answer = await().until(() -> client.post("/v1/clicks", mixed.get()), it -> it.status() == 503);
        assertThat(answer.json().get("accepted").asInt()).isEqualTo(1);
        assertThat(answer.json().at("/results/0/code").asString()).isEqualTo("unavailable");

        recovered.complete(null);
        assertThat(held).allSatisfy(it -> assertThat(it.join().status()).isEqualTo(200));
        assertThat(client.post("/v1/clicks", mixed.get()).status()).isEqualTo(200);
    }

    /** Has shards 0 and 1 hold this many clicks, and the first then answer one more, to show that it works. Returns what releases them. */
    private Runnable fill(int first, int second) {
        CompletableFuture<Void> working = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        cluster.on(
                StoreAttempts.class,
                (shard, rows) -> rows.count() == 2
                        ? cluster.store(shard, rows)
                        : (rows.count() == 1 ? working : released).thenApply(_ -> cluster.store(shard, rows)));
        List<CompletableFuture<Answer>> held = new ArrayList<>();
        hold(1, second, held);
        hold(0, 1, held);
        hold(0, first, held);
        working.complete(null);
        return () -> {
            released.complete(null);
            assertThat(held).allSatisfy(it -> assertThat(it.join().status()).isEqualTo(200));
        };
    }

    private void hold(int shard, int clicks, List<CompletableFuture<Answer>> held) {
        for (int left = clicks; left > 0; left -= 10_000) {
            String body = array(idsOn(shard, "held").limit(Math.min(left, 10_000)));
            held.add(client.send("POST", "/v1/clicks", body.getBytes(UTF_8)));
            await().pollInterval(Duration.ofMillis(5))
                    .until(() -> cluster.asked(StoreAttempts.class).size() == held.size());
        }
    }

    @Test
    void aFullShardRefusesOnlyItsOwnClicks() {
        Runnable release = fill(131_072, 65_535);
        String mixed =
                array(Stream.of(0, 1, 2).flatMap(shard -> idsOn(shard, "c").limit(2)));

        Answer answer = client.post("/v1/clicks", mixed);

        assertThat(answer.status()).isEqualTo(429);
        assertThat(answer.header("Retry-After")).isEqualTo("1");
        assertThat(answer.json().get("accepted").asInt()).isEqualTo(4);
        assertThat(answer.json().at("/results/1")).isEqualTo(parse("""
                {"index": 1, "status": "retry", "code": "overloaded", "detail": "click-0 is at its capacity"}"""));
        release.run();
        assertThat(client.post("/v1/clicks", mixed).text())
                .startsWith("{\"accepted\":2,\"duplicate\":4,\"rejected\":0,\"retry\":0,");
    }

    @Test
    void whileMostShardsAreShortOfRoomRequestsAreRefusedWholeAndUnread() {
        Runnable release = fill(131_072, 65_536);

        Answer refused = client.post("/v1/clicks", "not even JSON");

        assertThat(refused.status()).isEqualTo(429);
        assertThat(refused.header(TYPE)).isEqualTo("application/problem+json");
        assertThat(refused.header("Retry-After")).isEqualTo("1");
        release.run();
        assertThat(client.post("/v1/clicks", "not even JSON").status()).isEqualTo(400);
    }

    @Test
    void voidsThatFindNoClickAreHeldBackOnlyWhileClicksAreRefused() {
        String early = "{\"verdict_id\":\"v\",\"click_id\":\"early\",\"action\":\"void\"}";
        for (int i = 0; i < 3; i++) {
            assertThat(client.post("/v1/verdicts", early).json().get("pending").asInt())
                    .isOne();
        }
        Runnable release = fill(131_072, 0);
        assertThat(client.post("/v1/clicks", array(idsOn(0, "c").limit(2))).status())
                .isEqualTo(429);

        Answer held = await().pollInterval(Duration.ofMillis(5))
                .until(() -> client.post("/v1/verdicts", early), answer -> answer.status() == 429);

        assertThat(held.detail()).contains("ahead of their clicks");
        release.run();
    }

    @Test
    void verdictsCarryTheirAuthorAndMayBePending() {
        client.post("/v1/clicks", click("c1"));

        Answer answer = client.post("/v1/verdicts?ignore=author", """
                [{"verdict_id": "v1", "click_id": "c1", "action": "void", "reason": "farm", "event_time": "2027-01-05T12:00:00Z"},
                 {"verdict_id": "v2", "click_id": "c2", "action": "retract", "author": "someone else"},
                 {"verdict_id": "v3", "click_id": "c1", "action": "VOID"},
                 {"verdict_id": "", "click_id": "c1", "action": "void"}]""");

        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.json()).isEqualTo(parse("""
                {"accepted": 1, "duplicate": 0, "pending": 1, "rejected": 2, "retry": 0, "results": [
                 {"index": 1, "status": "pending"},
                 {"index": 2, "status": "rejected", "code": "invalid", "detail": "action must be one of void, retract, retract_if_found, not 'VOID'"},
                 {"index": 3, "status": "rejected", "code": "invalid", "detail": "verdict_id is empty"}]}"""));
        assertThat(cluster.verdicts)
                .containsExactlyInAnyOrder(
                        new FraudVerdict("v1", "c1", FraudVerdict.Action.VOID, "farm", NOW_MS, "admin"),
                        new FraudVerdict("v2", "c2", FraudVerdict.Action.RETRACT, null, null, "admin"));
    }

    @Test
    void longVerdictsAreSplitIntoMessagesThatAShardTakes() {
        String verdict = "{\"verdict_id\":\"v\",\"click_id\":\"c\",\"action\":\"void\",\"reason\":\""
                + "r".repeat(1_024) + "\"}\n";

        Answer answer = client.post("/v1/verdicts", verdict.repeat(10_000).getBytes(UTF_8), TYPE, NDJSON);

        assertThat(answer.json().get("pending").asInt()).isEqualTo(10_000);
        assertThat(cluster.asked(StoreVerdicts.class))
                .allSatisfy(message -> assertThat(Wire.encode(message).length).isLessThan(StoreAttempts.MAX_BYTES));
    }

    @Test
    void eachMessageOfALongRequestWaitsForTheOneBeforeAndFailsWithIt() {
        Queue<CompletableFuture<Stored>> held = new ConcurrentLinkedQueue<>();
        cluster.on(StoreVerdicts.class, (_, _) -> {
            CompletableFuture<Stored> later = new CompletableFuture<>();
            held.add(later);
            return later;
        });
        String verdict = "{\"verdict_id\":\"v\",\"click_id\":\"c\",\"action\":\"void\",\"reason\":\""
                + "r".repeat(1_024) + "\"}\n";
        CompletableFuture<Answer> answer = CompletableFuture.supplyAsync(
                () -> client.post("/v1/verdicts", verdict.repeat(5_000).getBytes(UTF_8), TYPE, NDJSON));

        await().until(() -> !held.isEmpty());
        held.remove().completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "the leader is gone"));
        await().until(() -> answer.isDone() || !held.isEmpty());

        assertThat(held).isEmpty();
        int sent = cluster.asked(StoreVerdicts.class).getFirst().verdicts().size();
        assertThat(answer.join().json().get("retry").asInt()).isEqualTo(5_000);
        assertThat(answer.join().json().at("/results/" + (sent - 1) + "/code").asString())
                .isEqualTo("unknown");
        assertThat(answer.join().json().at("/results/" + sent + "/code").asString())
                .isEqualTo("unavailable");
    }
}
