package clickledger.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.Outcome.Status;
import clickledger.client.StubNode.Answer;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a node's own whole answer counts, whatever a proxy adds or leaves out. */
@Timeout(60)
class ProxyAnswersTest {
    private static final Click CLICK = new Click("a", 17, 4211, Instant.parse("2027-01-05T12:00:00Z"), 1, null);
    private static final String END_MARK = "clickledger-end-mark";

    private final AtomicInteger requests = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(strings = {"100 Continue", "102 Processing", "103 Early Hints\r\nlink: </a.css>; rel=preload"})
    void anInterimAnswerIsNobodysOutcome(String interim) throws IOException {
        List<String> bodies = List.of(
                "{\"accepted\":1,\"results\":[]}",
                "{\"accepted\":0,\"results\":[{\"index\":0,\"status\":\"rejected\"}]}");
        try (ServerSocket proxy = serve(
                        _ -> "HTTP/1.1 " + interim + "\r\n\r\n" + ok("", bodies.get(requests.getAndIncrement() % 2)));
                ClickLedgerClient client = to(proxy)) {
            for (Status expected : List.of(Status.ACCEPTED, Status.REJECTED, Status.ACCEPTED)) {
                assertThat(client.submit(CLICK).join().status()).isEqualTo(expected);
            }
        }
    }

    @Test
    void aDownloadThatLacksItsEndIsFetchedAgain() throws IOException {
        try (ServerSocket proxy = serve(headers -> {
                    String mark = headers.getOrDefault(END_MARK, "");
                    return ok(
                            "content-type: text/csv\r\n" + END_MARK + ": " + mark + "\r\n",
                            requests.getAndIncrement() == 0 ? "1\n" : "1\n2\n" + mark);
                });
                ClickLedgerClient client = to(proxy)) {
            assertThat(client.download("/v1/ads.csv", "text/csv")).asString().isEqualTo("1\n2\n");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {413, 408})
    void aBatchThatIsTooLargeForAProxyOrALinkGoesInPartsAndInOrder(int status) throws IOException {
        List<String> ids = IntStream.range(0, 7).mapToObj(id -> "c" + id).toList();
        List<String> passed = new CopyOnWriteArrayList<>();
        try (StubNode proxy = new StubNode(request -> {
                    if (request.clickIds().size() > 3) {
                        return new Answer(status, "<html>Request Entity Too Large");
                    }
                    if (requests.getAndIncrement() == 1) {
                        return new Answer(502, "<html>Bad Gateway");
                    }
                    passed.addAll(request.clickIds());
                    return request.clickIds().getFirst().equals("c3")
                            ? new Answer(200, "{\"accepted\":2,\"results\":[{\"index\":1,\"status\":\"duplicate\"}]}")
                            : StubNode.ALL_ACCEPTED;
                });
                ClickLedgerClient client = ClickLedgerClient.to(proxy.url()).open()) {
            Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
            for (String id : ids) {
                byte[] json = ItemJson.of(new Click(id, 17, 4211, CLICK.eventTime(), 1, null));
                batch.addJson(json, 0, json.length);
            }

            List<Outcome> outcomes = client.send(batch.build()).join().outcomes();

            assertThat(passed).isEqualTo(ids);
            for (int i = 0; i < ids.size(); i++) {
                assertThat(outcomes.get(i).status()).isEqualTo(i == 4 ? Status.DUPLICATE : Status.ACCEPTED);
            }
        }
    }

    /** With a pause after each part, the batch's time would be up after a few dozen. */
    @Test
    void aConfirmedPartIsFollowedByNoPause() throws IOException {
        try (StubNode proxy = new StubNode(request ->
                        request.clickIds().size() > 1 ? new Answer(413, "<html>Too Large") : StubNode.ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(proxy.url()).open()) {
            BatchResult result = client.send(clicks(256)).join();

            assertThat(result.outcomes()).allMatch(Outcome::confirmed);
            assertThat(proxy.received)
                    .as("a size that got 413 is not tried again")
                    .hasSize(8 + 256);
        }
    }

    @Test
    void anItemThatIsTooLongForAProxyIsRejectedAloneAndShrinksNoPart() throws IOException {
        List<List<String>> passed = new CopyOnWriteArrayList<>();
        try (StubNode proxy = new StubNode(request -> {
                    if (request.body().length() > 50_000) {
                        return new Answer(413, "<html>Too Large");
                    }
                    passed.add(request.clickIds());
                    return StubNode.ALL_ACCEPTED;
                });
                ClickLedgerClient client = ClickLedgerClient.to(proxy.url()).open()) {
            Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
            int[] lengths = {1, 1, 60_000, 20_000, 1, 1, 1};
            for (int id = 0; id < lengths.length; id++) {
                byte[] json = ItemJson.of(new Click("c" + id, 17, 4211, CLICK.eventTime(), 1, "x".repeat(lengths[id])));
                batch.addJson(json, 0, json.length);
            }

            List<Outcome> outcomes = client.send(batch.build()).join().outcomes();

            assertThat(passed).containsExactly(List.of("c0", "c1"), List.of("c3"), List.of("c4", "c5", "c6"));
            assertThat(outcomes).filteredOn(Outcome::confirmed).hasSize(6);
            assertThat(outcomes.get(2).status()).isEqualTo(Status.REJECTED);
            assertThat(outcomes.get(2).code()).isEqualTo("too_large");
        }
    }

    @Test
    void aProxyThatRefusesEverythingRejectsNoItem() throws IOException {
        try (StubNode proxy = StubNode.answering(new Answer(413, "<html>Too Large"));
                ClickLedgerClient client = ClickLedgerClient.to(proxy.url()).open()) {
            assertThatThrownBy(client.send(clicks(2))::join).hasMessageContaining("413");
        }
    }

    @Test
    void partsGrowAgainAfterASpellOf408() throws IOException {
        try (StubNode proxy = new StubNode(
                        _ -> requests.getAndIncrement() < 8 ? new Answer(408, "<html>Slow") : StubNode.ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(proxy.url()).open()) {
            assertThat(client.send(clicks(256)).join().outcomes()).allMatch(Outcome::confirmed);

            assertThat(proxy.received).hasSizeLessThan(8 + 256);
        }
    }

    private static Batch clicks(int count) {
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        for (int id = 0; id < count; id++) {
            byte[] json = ItemJson.of(new Click("c" + id, 17, 4211, CLICK.eventTime(), 1, null));
            batch.addJson(json, 0, json.length);
        }
        return batch.build();
    }

    /** The shard of "late" is back by the second request, but its second item must wait for its first. */
    @Test
    void itemsOfASilentShardHoldUpNoOtherPart() throws IOException {
        List<List<String>> parts = new CopyOnWriteArrayList<>();
        try (StubNode proxy = new StubNode(request -> {
                    if (request.clickIds().size() > 2) {
                        return new Answer(413, "<html>Request Entity Too Large");
                    }
                    parts.add(request.clickIds());
                    return parts.size() > 1 ? StubNode.ALL_ACCEPTED : new Answer(503, """
                            {"accepted":0,"results":[{"index":0,"status":"retry"},{"index":1,"status":"retry"}]}""");
                });
                ClickLedgerClient client = ClickLedgerClient.to(proxy.url()).open()) {
            Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
            for (String id : List.of("late", "later", "late", "a", "b")) {
                byte[] json = ItemJson.of(new Click(id, 17, 4211, CLICK.eventTime(), 1, null));
                batch.addJson(json, 0, json.length);
            }

            assertThat(client.send(batch.build()).join().outcomes()).hasSize(5).allMatch(Outcome::confirmed);

            assertThat(parts)
                    .containsExactly(
                            List.of("late", "later"), List.of("a", "b"), List.of("late", "later"), List.of("late"));
        }
    }

    @Test
    void aStrangersEmptyResultsConfirmNothing() throws IOException {
        try (StubNode stranger = StubNode.answering(new Answer(200, "{\"results\":[]}"));
                ClickLedgerClient client = ClickLedgerClient.to(stranger.url()).open()) {
            assertThatThrownBy(client.submit(CLICK)::join).hasMessageContaining("from a clickledger node");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {502, 504, 521, 530})
    void aProxyWhoseNodeIsDownIsPassedOver(int status) throws IOException {
        Answer down = new Answer(status, "<html>Bad Gateway");
        try (StubNode proxy = StubNode.answering(down);
                StubNode healthy = StubNode.answering(StubNode.ALL_ACCEPTED);
                ClickLedgerClient client =
                        ClickLedgerClient.to(proxy.url(), healthy.url()).open()) {
            proxy.health = () -> down;
            for (String method : List.of("GET", "GET", "POST", "POST")) {
                assertThat(client.request(method, "/v1/tokens", null).status()).isEqualTo(200);
            }
            assertThat(healthy.received).hasSize(4);
        }
    }

    @ParameterizedTest
    @CsvSource({"408,true", "429,true", "500,true", "521,true", "401,false", "404,false", "200,false"})
    void onlyAFailureThatMayPassIsTemporary(int status, boolean temporary) {
        assertThat(new ApiException(status, "").isTemporary()).isEqualTo(temporary);
    }

    @Test
    void aListOfTheFeedEndsWhereItHasCaughtUp() throws IOException {
        try (ServerSocket node = serve(_ -> ok("", "{\"entries\":[1],\"next_cursor\":\"c\",\"caught_up\":true}"));
                ClickLedgerClient client = to(node)) {
            assertThat(client.list("/v1/feed", "entries").limit(5)).hasSize(1);
        }
    }

    @Test
    void everyTryOfAPostHasOneKeyAndTheNextPostAnother() throws IOException {
        List<String> keys = new CopyOnWriteArrayList<>();
        try (ServerSocket proxy = serve(headers -> {
                    if (headers.containsKey(END_MARK)) {
                        return ok("", "{}");
                    }
                    keys.add(headers.get("idempotency-key"));
                    return ok("", "{}").replace("200", keys.size() == 1 ? "503" : "200");
                });
                ClickLedgerClient client = to(proxy)) {
            client.postRepeatable("/v1/rules", Map.of());
            client.postRepeatable("/v1/rules", Map.of());
        }
        assertThat(keys).hasSize(3).doesNotContainNull();
        assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
    }

    @Test
    void aConnectionThatABalancerHasGivenToACutOffNodeIsLeft() throws IOException {
        HttpServer balancer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        List<InetSocketAddress> connections = new CopyOnWriteArrayList<>();
        balancer.createContext("/v1/rules", call -> {
            call.getRequestBody().readAllBytes();
            connections.add(call.getRemoteAddress());
            boolean isCutOff = connections.getLast().equals(connections.getFirst()) && connections.size() < 6;
            call.sendResponseHeaders(isCutOff ? 503 : 200, 2);
            call.getResponseBody().write("{}".getBytes(ISO_8859_1));
            call.close();
        });
        try (StubNode node = new StubNode(balancer, _ -> StubNode.ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            client.postRepeatable("/v1/rules", Map.of());
        }
        assertThat(connections.getLast()).isNotEqualTo(connections.getFirst());
    }

    private static ClickLedgerClient to(ServerSocket proxy) {
        return ClickLedgerClient.to("http://127.0.0.1:" + proxy.getLocalPort()).open();
    }

    private static String ok(String headers, String body) {
        return "HTTP/1.1 200 OK\r\n" + headers + "content-length: " + body.length() + "\r\n\r\n" + body;
    }

    /** Answers each request with the bytes that the script makes of its headers. */
    private static ServerSocket serve(Function<Map<String, String>, String> script) throws IOException {
        ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        Thread.ofVirtual().start(() -> {
            while (!server.isClosed()) {
                try (Socket socket = server.accept()) {
                    converse(socket, script);
                } catch (IOException _) {
                    // The client, or the test, has ended.
                }
            }
        });
        return server;
    }

    private static void converse(Socket socket, Function<Map<String, String>, String> script) throws IOException {
        BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
        while (in.readLine() != null) {
            Map<String, String> headers = new HashMap<>();
            for (String line = in.readLine(); !line.isEmpty(); line = in.readLine()) {
                String[] parts = line.split(": ", 2);
                headers.put(parts[0], parts[1]);
            }
            in.skip(Long.parseLong(headers.get("content-length")));
            socket.getOutputStream().write(script.apply(headers).getBytes(ISO_8859_1));
        }
    }
}
