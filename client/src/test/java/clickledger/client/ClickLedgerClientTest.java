package clickledger.client;

import static clickledger.client.StubNode.ALL_ACCEPTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.Outcome.Status;
import clickledger.client.StubNode.Answer;
import clickledger.client.StubNode.Received;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClickLedgerClientTest {
    private static final Duration NEVER = Duration.ofHours(1);
    private static final Answer UNAVAILABLE = new Answer(503, "{\"detail\":\"no quorum\"}");

    @Test
    void sendsFullBatchesAndTheRestOnClose() throws IOException {
        try (StubNode node = StubNode.answering(ALL_ACCEPTED)) {
            List<CompletableFuture<Outcome>> outcomes;
            try (ClickLedgerClient client = ClickLedgerClient.to(node.url())
                    .token("secret")
                    .batching(2, NEVER)
                    .open()) {
                outcomes = submit(client, "a", "b", "c");
            }
            assertThat(outcomes).allMatch(outcome -> outcome.resultNow().status() == Status.ACCEPTED);
            assertThat(node.received)
                    .map(Received::clickIds)
                    .containsExactlyInAnyOrder(List.of("a", "b"), List.of("c"));
            assertThat(node.received).map(Received::authorization).containsOnly("Bearer secret");
        }
    }

    @Test
    void batchesOfClicksAreLargerThanOthersUnlessASizeIsGiven() throws IOException {
        ClientOptions options = ClickLedgerClient.to(stoppedNode()).routing(false);
        assertThat(itemsOfAFullBatch(options, Batch.Kind.CLICKS)).isEqualTo(2000);
        assertThat(itemsOfAFullBatch(options, Batch.Kind.VERDICTS)).isEqualTo(500);
        assertThat(itemsOfAFullBatch(options.batching(700, NEVER), Batch.Kind.CLICKS))
                .isEqualTo(700);
    }

    private static int itemsOfAFullBatch(ClientOptions options, Batch.Kind kind) throws IOException {
        try (ClickLedgerClient client = options.open()) {
            OpenBatches<Integer> batches = client.openBatches(kind);
            for (int i = 0; i < 3000; i++) {
                var _ = batches.add(new byte[] {'{', '}'}, 0, 2, i, () -> 0);
            }
            return batches.takeClosed().getFirst().tags().size();
        }
    }

    @Test
    void repeatsOnlyTheItemsToRetryAndKeepsEachOutcomeWithItsItem() throws IOException {
        Answer mixed = new Answer(503, """
                {"accepted": 1,
                 "results": [{"index": 1, "status": "retry", "code": "unknown"},
                             {"index": 2, "status": "rejected", "code": "too_old", "detail": "31 h old"},
                             {"index": 3, "status": "retry", "code": "unavailable"}]}""");
        Answer second = new Answer(200, "{\"accepted\": 1, \"results\": [{\"index\": 0, \"status\": \"duplicate\"}]}");
        try (StubNode node = StubNode.answering(mixed, UNAVAILABLE, second);
                ClickLedgerClient client =
                        ClickLedgerClient.to(node.url()).batching(4, NEVER).open()) {
            assertThat(submit(client, "a", "b", "c", "d"))
                    .map(CompletableFuture::join)
                    .containsExactly(
                            Outcome.ACCEPTED,
                            new Outcome(Status.DUPLICATE, null, null),
                            new Outcome(Status.REJECTED, "too_old", "31 h old"),
                            Outcome.ACCEPTED);
            assertThat(node.received)
                    .map(Received::clickIds)
                    .containsExactly(List.of("a", "b", "c", "d"), List.of("b", "d"), List.of("b", "d"));
        }
    }

    @Test
    void aRejectionThatAnEarlierTryMayUndoEndsAsUnconfirmed() throws IOException {
        for (Answer lost : List.of(only(503, "retry", "unknown"), new Answer(504, "Gateway Timeout"))) {
            for (String code : List.of("in_future", "too_old", "ambiguous", "too_many_waiting")) {
                Outcome outcome = outcomeOf(lost, only(429, "retry", "overloaded"), only(422, "rejected", code));
                assertThat(outcome.status()).as(code).isEqualTo(Status.RETRY);
                assertThat(outcome.code()).isEqualTo("unknown");
                assertThat(outcome.detail()).contains("an earlier try", "why");
            }
        }
    }

    @Test
    void aRefusalSaysThatNothingIsStoredOnlyIfNoEarlierTryMayBe() throws IOException {
        String why = "it is ahead of the cluster time";
        Answer last = new Answer(503, """
                {"accepted": 0, "results": [{"index": 0, "status": "retry", "code": "unavailable", "detail": "%s"}]}""".formatted(why));
        for (String code : List.of("unknown", "unavailable")) {
            try (StubNode node = StubNode.answering(only(503, "retry", code), last);
                    ClickLedgerClient client = ClickLedgerClient.to(node.url())
                            .waitForClusterTime(false)
                            .open()) {
                assertThat(client.submit(click("a")).join()).isEqualTo(new Outcome(Status.RETRY, code, why));
            }
        }
    }

    @Test
    void aRejectionStandsIfEveryTryGetsItOrNoOtherWasStored() throws IOException {
        for (String code : List.of("invalid", "conflict", "no_void", "void_came_later")) {
            assertThat(outcomeOf(only(503, "retry", "unknown"), only(422, "rejected", code)))
                    .isEqualTo(new Outcome(Status.REJECTED, code, "why"));
        }
        assertThat(outcomeOf(
                        only(503, "retry", "unavailable"),
                        only(429, "retry", "overloaded"),
                        new Answer(503, "{\"code\":\"unavailable\"}"),
                        new Answer(408, "{}"),
                        only(422, "rejected", "in_future")))
                .isEqualTo(new Outcome(Status.REJECTED, "in_future", "why"));
    }

    private static Answer only(int httpStatus, String status, String code) {
        return new Answer(httpStatus, """
                {"accepted": 0, "results": [{"index": 0, "status": "%s", "code": "%s", "detail": "why"}]}""".formatted(status, code));
    }

    /** Of one click, which must be sent once for each answer and no more. */
    private static Outcome outcomeOf(Answer... answers) throws IOException {
        try (StubNode node = StubNode.answering(answers);
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            Outcome outcome = client.submit(click("a")).join();
            assertThat(node.received).hasSize(answers.length);
            return outcome;
        }
    }

    @Test
    void tellsOfEachTryWithItsStatusAndItems() throws IOException {
        Answer half = new Answer(
                429,
                "{\"accepted\": 1, \"results\": [{\"index\": 1, \"status\": \"retry\", \"code\": \"overloaded\"}]}");
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        batch.addJson(new byte[] {'{', '}'}, 0, 2);
        batch.addJson(new byte[] {'{', '}'}, 0, 2);
        List<Try> tries = new CopyOnWriteArrayList<>();
        try (StubNode node = StubNode.answering(half, ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            long startNs = System.nanoTime();
            client.send(batch.build(), tries::add).join();

            assertThat(tries)
                    .map(each -> each.items() + " got " + each.status())
                    .containsExactly("2 got 429", "1 got 200");
            assertThat(tries.stream().mapToLong(Try::elapsedNs).sum()).isBetween(1L, System.nanoTime() - startNs);
        }
    }

    @Test
    void declaresIgnoredFieldsWithVerdictsAndCreditsOnly() throws IOException {
        try (StubNode node = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(node.url())
                        .ignore("score", "a,b&c")
                        .open()) {
            for (Batch.Kind kind : Batch.Kind.values()) {
                Batch.Builder batch = new Batch.Builder(kind);
                batch.addJson(new byte[] {'{', '}'}, 0, 2);
                client.send(batch.build()).join();
            }

            String query = "?ignore=score%2Ca%3Fb%26c";
            assertThat(node.received)
                    .map(StubNode.Received::target)
                    .containsExactly(
                            "/v1/clicks",
                            "/v1/verdicts" + query,
                            "/v1/credits" + query,
                            "/v1/credits/preview" + query,
                            "/v1/campaigns",
                            "/v1/campaigns/preview",
                            "/v1/campaign-ads",
                            "/v1/campaign-ads/preview");
        }
    }

    @Test
    void handsAnItemBackWhenTimeIsUp() throws IOException {
        try (StubNode node = StubNode.answering(UNAVAILABLE);
                ClickLedgerClient client = ClickLedgerClient.to(node.url())
                        .writeTimeout(Duration.ofMillis(200))
                        .open()) {
            assertThat(client.submit(click("a")).join())
                    .isEqualTo(new Outcome(Status.RETRY, "unknown", "no quorum (HTTP 503)"));
        }
    }

    @Test
    void takesNeitherAWrongTokenNorAStrangersOkForAConfirmation() throws IOException {
        try (StubNode node = StubNode.answering(
                        new Answer(401, "{\"detail\":\"unknown token\"}"), new Answer(200, "<html>welcome"));
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            assertThatThrownBy(client.submit(click("a"))::join).hasRootCauseMessage("unknown token (HTTP 401)");
            assertThatThrownBy(client.submit(click("b"))::join).hasRootCauseInstanceOf(ApiException.class);
            assertThat(node.received).hasSize(2);
        }
    }

    @Test
    void leavesAPausedNodeWithoutWaitingForItsRequestsToTimeOut() throws IOException {
        // Like a stopped process, a socket that nobody accepts from takes connections and never answers.
        try (ServerSocket paused = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
                StubNode healthy = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(
                                "http://127.0.0.1:" + paused.getLocalPort(), healthy.url())
                        .readTimeout(NEVER)
                        .open()) {
            Stream.generate(() -> client.getAsync("/v1/status"))
                    .limit(4)
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(healthy.received).hasSize(4);
        }
    }

    @Test
    void movesOnFromANodeThatIsDown() throws IOException {
        try (StubNode healthy = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(stoppedNode(), healthy.url())
                        .batching(1, NEVER)
                        .open()) {
            assertThat(submit(client, "a", "b", "c", "d"))
                    .map(CompletableFuture::join)
                    .allMatch(Outcome::confirmed);
            assertThat(healthy.received).flatMap(Received::clickIds).containsExactlyInAnyOrder("a", "b", "c", "d");
        }
    }

    @Test
    void aReadNamesTheAddressThatItCannotReach() throws IOException {
        String url = stoppedNode();
        try (ClickLedgerClient client =
                ClickLedgerClient.to(url).readTimeout(NEVER).open()) {
            assertThatThrownBy(() -> client.get("/v1/status"))
                    .isInstanceOf(ApiException.class)
                    .hasMessageStartingWith("cannot connect to " + url);
        }
    }

    @Test
    void aWriterWaitsWhileTheBufferIsFull() throws Exception {
        CompletableFuture<Answer> gate = new CompletableFuture<>();
        try (StubNode node = new StubNode(_ -> gate.join());
                ClickLedgerClient client =
                        ClickLedgerClient.to(node.url()).bufferBytes(10).open()) {
            client.submit(click("a"));
            Thread writer = Thread.ofPlatform().start(() -> client.submit(click("b")));
            while (writer.getState() != Thread.State.WAITING || node.received.isEmpty()) {
                assertThat(writer.isAlive()).isTrue();
                Thread.onSpinWait();
            }
            gate.complete(ALL_ACCEPTED);
            writer.join();
            client.flush();
            assertThat(node.received).map(Received::clickIds).containsExactly(List.of("a"), List.of("b"));
        }
    }

    @Test
    void followsCursorsAndRepeatsAReadButNotAPost() throws IOException {
        try (StubNode node = StubNode.answering(
                        new Answer(200, "{\"ads\": [1, 2], \"next_cursor\": \"a+b\"}"),
                        UNAVAILABLE,
                        new Answer(200, "{\"ads\": [3], \"next_cursor\": null}"),
                        UNAVAILABLE);
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            assertThat(client.list("/v1/ads?limit=2", "ads").map(ad -> ad.asInt()))
                    .containsExactly(1, 2, 3);
            assertThatThrownBy(() -> client.post("/v1/tokens", Map.of())).hasMessage("no quorum (HTTP 503)");
            String secondPage = "/v1/ads?limit=2&cursor=a%2Bb";
            assertThat(node.received)
                    .map(Received::target)
                    .containsExactly("/v1/ads?limit=2", secondPage, secondPage, "/v1/tokens");
        }
    }

    @Test
    void aBatchRefusesLinesThatWouldShiftTheResults() {
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        for (String line : List.of("", " ", "{}\n{}")) {
            assertThatThrownBy(() -> batch.addJson(line.getBytes(UTF_8), 0, line.length()))
                    .isInstanceOf(IllegalArgumentException.class);
        }
        IntStream.range(0, Batch.MAX_ITEMS).forEach(_ -> batch.addJson("{}".getBytes(UTF_8), 0, 2));
        assertThat(batch.hasRoomFor(2)).isFalse();
    }

    @Test
    void aCarriageReturnInAnItemDoesNotSplitIt() {
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        for (String item : List.of("{\"click_id\":\r\"a\"}", "{\"click_id\":\"b\"}\r")) {
            batch.addJson(item.getBytes(UTF_8), 0, item.length());
        }
        assertThat(new Received("", "", batch.build().toString(), false).clickIds())
                .containsExactly("a", "b");
    }

    @Test
    void trustsNoResultsForAnotherNumberOfItems() throws IOException {
        try (StubNode node = StubNode.answering(new Answer(200, "{\"accepted\": 2, \"results\": []}"));
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            assertThatThrownBy(client.submit(click("a"))::join).hasMessageContaining("results for 1 items");
        }
    }

    @Test
    void aStrangersPageIsNeitherAnAnswerNorADownload() throws IOException {
        try (StubNode node = StubNode.answering(new Answer(200, "<html>Please sign in"));
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            assertThatThrownBy(() -> client.get("/v1/status"))
                    .isInstanceOf(ApiException.class)
                    .hasMessageContaining("expected JSON from a clickledger node");
            assertThatThrownBy(() -> client.download("/v1/lines.csv", "text/csv"))
                    .hasMessageContaining("expected text/csv from a clickledger node");
        }
    }

    @Test
    void takesAnyLongTimeForNever() throws IOException {
        Duration forever = ChronoUnit.FOREVER.getDuration();
        try (StubNode node = StubNode.answering(UNAVAILABLE, ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(node.url(), node.url())
                        .writeTimeout(Duration.ofMillis(Long.MAX_VALUE))
                        .readTimeout(forever)
                        .stallTimeout(forever)
                        .batching(2, forever)
                        .open()) {
            CompletableFuture<Outcome> outcome = client.submit(click("a"));
            client.flush();
            assertThat(outcome).isCompletedWithValue(Outcome.ACCEPTED);
            assertThat(client.get("/v1/status").isObject()).isTrue();
        }
    }

    @Test
    void closingFailsTheReadsUnderWayAndAnyLaterOne() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            ClickLedgerClient client = ClickLedgerClient.to("http://127.0.0.1:" + silent.getLocalPort())
                    .readTimeout(NEVER)
                    .connections(0, 1)
                    .open();
            var sent = client.getAsync("/v1/status");
            var queued = client.getAsync("/v1/status");
            try (var _ = silent.accept()) {
                client.close();
            }
            for (var read : List.of(sent, queued, client.getAsync("/v1/status"))) {
                assertThat(read).isCompletedExceptionally();
                assertThat(read.exceptionNow()).isInstanceOf(ApiException.class);
            }
        }
    }

    @Test
    void anInterruptedCloseHandsTheUnconfirmedItemsBack() throws IOException {
        ClickLedgerClient client =
                ClickLedgerClient.to(stoppedNode()).batching(2, NEVER).open();
        List<CompletableFuture<Outcome>> outcomes = submit(client, "a", "b", "c");
        Thread.currentThread().interrupt();
        assertThatThrownBy(client::close).isInstanceOf(CancellationException.class);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(outcomes).allMatch(outcome -> outcome.resultNow().status() == Status.RETRY);
    }

    @Test
    void aFlushWaitsForEarlierWritesOnly() throws Exception {
        CompletableFuture<Answer> early = new CompletableFuture<>();
        CompletableFuture<Answer> late = new CompletableFuture<>();
        try (StubNode node = new StubNode(request -> (request.clickIds().contains("early") ? early : late).join());
                ClickLedgerClient client =
                        ClickLedgerClient.to(node.url()).batching(1, NEVER).open()) {
            CompletableFuture<Outcome> first = client.submit(click("early"));
            Thread flusher = Thread.ofPlatform().start(client::flush);
            awaitWaiting(flusher);
            CompletableFuture<Outcome> second = client.submit(click("late"));
            early.complete(ALL_ACCEPTED);
            flusher.join();
            assertThat(first).isCompleted();
            assertThat(second).isNotDone();
            late.complete(ALL_ACCEPTED);
        }
    }

    @Test
    void flushesAndWritesOfManyThreadsLoseNoOutcome() throws Exception {
        try (StubNode node = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client =
                        ClickLedgerClient.to(node.url()).batching(100, NEVER).open();
                var threads = Executors.newFixedThreadPool(4)) {
            Callable<Boolean> writer = () -> IntStream.range(0, 25).allMatch(_ -> {
                CompletableFuture<Outcome> outcome = client.submit(click("a"));
                client.flush();
                return outcome.isDone();
            });
            assertThat(threads.invokeAll(Collections.nCopies(4, writer))).allMatch(Future::resultNow);
        }
    }

    @Test
    void aLargeBatchIsNotOvertakenWhileItWaitsForRoom() throws Exception {
        SendBuffer buffer = new SendBuffer(100);
        SendBuffer.Room first = buffer.reserve(10);
        CompletableFuture<SendBuffer.Room> large = new CompletableFuture<>();
        awaitWaiting(Thread.ofPlatform().start(() -> large.complete(buffer.reserve(1_000))));
        Thread small = Thread.ofPlatform().start(() -> buffer.reserve(10));
        awaitWaiting(small);
        buffer.release(first);
        buffer.release(large.join());
        small.join();
    }

    private static void awaitWaiting(Thread thread) {
        while (thread.getState() != Thread.State.WAITING) {
            assertThat(thread.isAlive()).isTrue();
            Thread.onSpinWait();
        }
    }

    private static String stoppedNode() throws IOException {
        try (StubNode node = StubNode.answering(ALL_ACCEPTED)) {
            return node.url();
        }
    }

    private static List<CompletableFuture<Outcome>> submit(ClickLedgerClient client, String... ids) {
        return Stream.of(ids).map(id -> client.submit(click(id))).toList();
    }

    private static Click click(String id) {
        return new Click(id, 17, 4211, Instant.parse("2027-01-05T12:00:00Z"), 250_000, "line\nbreak");
    }
}
