package clickledger.server.http;

import static clickledger.server.http.TestClient.click;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import clickledger.core.clicks.requests.StoreAttempts;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** HTTP/1.1 on the wire, and what a client can't make the server hold. */
@Tag("slow")
class ConnectionTest {
    private static final String TOKEN = "Authorization: Bearer " + FakeCluster.ADMIN + "\r\n";
    private static final String POST = "POST /v1/clicks HTTP/1.1\r\nHost: x\r\n" + TOKEN;
    private static final HttpLimits PATIENT = new HttpLimits(4 << 20, 4 << 20, 100, 600_000, 600_000, 600_000);
    private static final HttpLimits IMPATIENT = new HttpLimits(4 << 20, 4 << 20, 100, 300, 600_000, 600_000);

    private final AtomicInteger piecesMade = new AtomicInteger();
    private final AtomicInteger streamsClosed = new AtomicInteger();
    private final List<RawConnection> connections = new ArrayList<>();
    private FakeCluster cluster;

    private void start(HttpLimits limits) {
        Route stream = Route.get("/v1/stream", "Pieces")
                .query(Parameter.required("pieces", "How many."), Parameter.optional("fail", "To break off."))
                .to("text/plain", call -> {
                    Reply.Chunks chunks = pieces(call.id("pieces"), call.optionalText("fail") != null);
                    return CompletableFuture.completedFuture(
                            new Reply(200, "text/plain", Map.of(), new byte[0], chunks));
                });
        Route stored = Route.get("/v1/stored", "How many attempts are stored")
                .json(Integer.class, _ -> CompletableFuture.completedFuture(cluster.attempts.size()));
        cluster = new FakeCluster(limits, List.of(stream, stored));
    }

    private Reply.Chunks pieces(long count, boolean fail) {
        return new Reply.Chunks() {
            private long made;

            @Override
            public CompletableFuture<Optional<byte[]>> next() {
                if (made++ < count) {
                    piecesMade.incrementAndGet();
                    return CompletableFuture.completedFuture(
                            Optional.of("x".repeat(10_000).getBytes(UTF_8)));
                }
                if (fail) {
                    throw Problem.unavailable("the shard is away");
                }
                return CompletableFuture.completedFuture(Optional.empty());
            }

            @Override
            public void close() {
                streamsClosed.incrementAndGet();
            }
        };
    }

    @AfterEach
    void nothingIsHeldOnceTheClientsAreGone() throws IOException {
        try {
            for (RawConnection connection : connections) {
                connection.close();
            }
            await().until(() -> heldBytes() == 0);
        } finally {
            cluster.close();
        }
    }

    /** Without the room of the request that asks. */
    private double heldBytes() {
        String name = "clickledger_http_held_bytes ";
        return cluster.client()
                        .get("/metrics")
                        .text()
                        .lines()
                        .filter(line -> line.startsWith(name))
                        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                        .findAny()
                        .orElseThrow()
                - AnswerBudget.SMALL_BYTES;
    }

    private RawConnection connect() throws IOException {
        connections.add(new RawConnection(cluster.api().address().getPort()));
        return connections.getLast();
    }

    private static String post(String body) {
        return POST + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String get(String path) {
        return "GET " + path + " HTTP/1.1\r\nHost: x\r\n" + TOKEN + "\r\n";
    }

    @Test
    void pipelinedWritesOverlapAreAnsweredInOrderAndAreSeenByTheReadAfterThem() throws IOException {
        start(PATIENT);
        CompletableFuture<Void> release = new CompletableFuture<>();
        var slow = FakeCluster.SPEC.initialMap().clickShardOf("a");
        assertThat(FakeCluster.SPEC.initialMap().clickShardOf("c")).isNotEqualTo(slow);
        cluster.on(
                StoreAttempts.class,
                (shard, rows) -> shard.equals(slow)
                        ? release.thenApply(_ -> cluster.store(shard, rows))
                        : cluster.store(shard, rows));

        RawConnection connection = connect()
                .send(post(click("a"))
                        + post("[" + click("c") + ",1]")
                        + post("{")
                        + get("/nothing")
                        + get("/v1/stored"));
        await().until(() -> cluster.attempts.size() == 1);
        release.complete(null);

        for (int status : new int[] {200, 422, 400, 404}) {
            assertThat(connection.read().status()).isEqualTo(status);
        }
        assertThat(connection.read().body()).isEqualTo("2");
    }

    @Test
    void aLongPipelineIsAnsweredWholeInFewerMessagesEvenAfterTheClientStopsSending() throws IOException {
        start(PATIENT);
        StringBuilder requests = new StringBuilder();
        for (int i = 0; i < 600; i++) {
            requests.append(post(click("c" + i / 2)));
        }
        RawConnection connection = connect().send(requests.toString());
        connection.endOutput();

        for (int i = 0; i < 600; i++) {
            assertThat(connection.read().body()).contains("\"duplicate\":" + i % 2);
        }
        assertThat(connection.rest()).isEmpty();
        assertThat(cluster.asked(StoreAttempts.class)).hasSizeLessThan(600);
    }

    @Test
    void aRepeatedHeadIsJudgedAfreshEachTime() throws IOException {
        start(PATIENT);
        RawConnection connection = connect();
        for (String id : List.of("a", "a-longer-one")) {
            RawConnection.Response answer = connection.send(post(click(id))).read();
            assertThat(answer.headers()).containsOnlyKeys("content-type", "content-length");
            assertThat(answer.body()).contains("\"accepted\":1");
        }
        assertThat(connection
                        .send(post(click("b")).replace(FakeCluster.ADMIN, "x"))
                        .read()
                        .status())
                .isEqualTo(401);
        assertThat(connection.send(post(click("c"))).read().status()).isEqualTo(200);

        assertThat(connection.send(POST + "Content-Length: 20000000\r\n\r\n").rest())
                .startsWith("HTTP/1.1 413");
        assertThat(cluster.attempts).hasSize(3);
    }

    @Test
    void takesChunksAfterSayingContinue() throws IOException {
        start(PATIENT);
        String body = click("a");
        RawConnection connection = connect().send(POST + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
        assertThat(connection.read().status()).isEqualTo(100);

        connection.send("5\r\n" + body.substring(0, 5) + "\r\n");
        connection.send(Integer.toHexString(body.length() - 5) + "\r\n" + body.substring(5) + "\r\n0\r\n\r\n");

        assertThat(connection.read().body()).contains("\"accepted\":1");
    }

    @Test
    void refusesFromTheHeadAlone() throws IOException {
        start(PATIENT);
        RawConnection large = connect().send(POST + "Expect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n");
        assertThat(large.read().status()).isEqualTo(413);
        assertThat(large.rest()).isEmpty();

        RawConnection stranger = connect().send("POST /v1/clicks HTTP/1.1\r\nContent-Length: 4\r\n\r\n");
        assertThat(stranger.read().headers()).containsEntry("www-authenticate", "Bearer");
        assertThat(stranger.send("junk" + post(click("a"))).read().status()).isEqualTo(200);
    }

    @Test
    void aBodyThatIsCutShortStoresNothing() throws IOException {
        start(PATIENT);
        RawConnection connection = connect()
                .send(POST + "Content-Type: application/x-ndjson\r\nContent-Length: 900\r\n\r\n" + click("a") + "\n");
        connection.endOutput();

        assertThat(connection.read().status()).isEqualTo(400);
        assertThat(cluster.attempts).isEmpty();
    }

    @Test
    void speaksHttp10HeadAndWrongMethods() throws IOException {
        start(PATIENT);
        assertThat(connect().send("GET http://x/openapi.json HTTP/1.0\r\n\r\n").rest())
                .startsWith("HTTP/1.1 200");

        RawConnection connection = connect().send("HEAD /openapi.json HTTP/1.1\r\n\r\nPUT /v1/clicks HTTP/1.1\r\n\r\n");
        assertThat(connection.readHead().headers().get("content-length")).isNotEqualTo("0");
        RawConnection.Response wrong = connection.read();
        assertThat(wrong.status()).isEqualTo(405);
        assertThat(wrong.headers()).containsEntry("allow", "GET, POST");
    }

    @Test
    void malformedRequestsAreAnsweredAndEndTheConnection() throws IOException {
        start(PATIENT);
        assertThat(connect().send("nonsense\r\n\r\n").rest()).startsWith("HTTP/1.1 400");
        assertThat(connect().send(get("/" + "a".repeat(9_000))).rest()).startsWith("HTTP/1.1 414");
        assertThat(connect()
                        .send(POST + "X: " + "a".repeat(90_000) + "\r\n\r\n")
                        .rest())
                .startsWith("HTTP/1.1 431");
        assertThat(connect().send(POST + "a:\r\n".repeat(201)).rest()).startsWith("HTTP/1.1 431");
        assertThat(connect()
                        .send(POST + "Transfer-Encoding: chunked\r\n\r\nzz\r\n")
                        .rest())
                .startsWith("HTTP/1.1 400");
        assertThat(connect()
                        .send(POST + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n[]")
                        .rest())
                .startsWith("HTTP/1.1 400");
        assertThat(connect().send(get("/v1/%zz")).read().status()).isEqualTo(400);
    }

    @Test
    void slowClientsAreCutOff() throws IOException {
        start(IMPATIENT);
        RawConnection head = connect().send("POST /v1/clicks HT");
        RawConnection body = connect().send(POST + "Content-Length: 100\r\n\r\n[");
        connect().send(get("/v1/stream?pieces=1000000"));

        assertThat(head.rest()).isEmpty();
        assertThat(body.rest()).startsWith("HTTP/1.1 408");
        await().until(() -> streamsClosed.get() == 1);
        assertThat(piecesMade.get())
                .as("pieces made for a client that reads none")
                .isLessThan(5_000);
    }

    /** It reads for longer than the limit, and too little for the kernel to ask the server for more. */
    @Test
    void aClientThatKeepsTakingItsAnswerIsNotCutOff() throws IOException, InterruptedException {
        start(new HttpLimits(4 << 20, 4 << 20, 100, 5_000, 600_000, 600_000));
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(64 << 10);
            socket.connect(cluster.api().address());
            RawConnection connection = new RawConnection(socket).send(get("/v1/stream?pieces=1000"));
            for (int sip = 0; sip < 80; sip++) {
                assertThat(socket.getInputStream().readNBytes(8_000)).hasSize(8_000);
                Thread.sleep(100);
            }
            connection.endOutput();

            assertThat(connection.rest().endsWith("x\r\n0\r\n\r\n"))
                    .as("the answer is whole")
                    .isTrue();
        }
    }

    @Test
    void bodiesShareAMemoryCapThatLeavesReadsAlone() throws IOException {
        start(PATIENT);
        String almost = post(" ".repeat(3_000_000) + "[]");
        RawConnection holder = connect().send(almost.substring(0, almost.length() - 1));
        await().until(() -> heldBytes() >= 3_000_000);

        RawConnection.Response refused =
                connect().send(POST + "Content-Length: 2000000\r\n\r\n").read();
        byte[] bomb = TestClient.gzip(new byte[200 << 20]);

        assertThat(refused.status()).isEqualTo(429);
        assertThat(refused.headers()).containsKey("retry-after");
        assertThat(cluster.client()
                        .post("/v1/clicks", bomb, "Content-Encoding", "gzip")
                        .status())
                .isEqualTo(429);
        assertThat(cluster.client().get("/v1/stored").status()).isEqualTo(200);
        assertThat(holder.send("]").read().status()).isEqualTo(200);
    }

    @Test
    void streamsALongAnswerAndCutsOneThatFails() throws IOException {
        start(PATIENT);
        assertThat(cluster.client().get("/v1/stream?pieces=500").text()).hasSize(5_000_000);
        assertThatThrownBy(() -> cluster.client().get("/v1/stream?pieces=2&fail=1"))
                .hasRootCauseInstanceOf(IOException.class);

        RawConnection connection = connect().send(get("/v1/stream?pieces=1") + get("/v1/stored"));
        connection.endOutput();
        assertThat(connection.rest()).contains("x\r\n0\r\n\r\nHTTP/1.1 200").endsWith("\r\n\r\n0");
        await().until(() -> streamsClosed.get() == 3);
    }

    @Test
    void damagedRequestsNeverFailOrHangTheServer() throws IOException {
        start(PATIENT);
        String gzipped = new String(TestClient.gzip(click("z").getBytes(UTF_8)), ISO_8859_1);
        List<String> samples = List.of(
                post(click("a"))
                        + get("/v1/advertisers/17/ads/4/counts?from=2027-01-05T12:00:00Z&to=1799150500000&step=hour"),
                POST + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n[]\r\n0\r\n\r\n",
                post(gzipped)
                        .replace("Host: x", "Content-Encoding: gzip\r\nContent-Type: application/json; charset=utf-8"),
                post("{\"now\":\"2027-01-06T00:00:00Z\"}").replace("clicks", "clock"),
                get("/v1/periods/2027-01-05/invoices?limit=5&cursor=AAAAAKFmcGVyaW9kAQ"));
        for (int seed = 0; seed < Integer.getInteger("fuzz.seeds", 3_000); seed++) {
            byte[] sound = samples.get(seed % samples.size()).getBytes(ISO_8859_1);
            try (RawConnection connection =
                    new RawConnection(cluster.api().address().getPort())) {
                connection.send(new String(Mutator.damage(sound, new Random(seed)), ISO_8859_1));
                connection.endOutput();
                assertThat(connection.rest()).as("seed %d", seed).doesNotContain("HTTP/1.1 500");
            }
        }
    }
}
