package clickledger.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.explain.Search;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.tokens.Role;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one token does to a node, with a heap of 1 GB, leaves the others their share. */
class FairShareTest {
    private static final HttpLimits LIMITS = HttpLimits.forHeap(1L << 30);
    private static final int FULL_PAGE_BYTES = 4_000_000;
    private static final int CONNECTIONS = 200;

    private final List<RawConnection> connections = new ArrayList<>();

    private final BlockingQueue<Call> slowCalls = new LinkedBlockingQueue<>();
    private final CompletableFuture<Reply> slowReply = new CompletableFuture<>();
    private final byte[] page = new byte[FULL_PAGE_BYTES];
    private final HttpServer server = new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            new HttpLimits(4 << 20, LIMITS.answerBytes(), CONNECTIONS, LIMITS.slowMs(), LIMITS.idleMs(), 600_000),
            new HttpServer.Service(
                    List.of(
                            Route.get("/page", "A list").paged().to(String.class, call -> {
                                return completedFuture(Reply.of(
                                        200, Json.CONTENT_TYPE, call.limit() == Call.MAX_LIMIT ? page : new byte[1]));
                            }),
                            Route.get("/script", "A file").open().to(String.class, _ -> openPage()),
                            Route.get("/style", "A file").open().to(String.class, _ -> openPage()),
                            Route.get("/late", "A file that is not made at once")
                                    .open()
                                    .to(String.class, call -> {
                                        slowCalls.add(call);
                                        return slowReply;
                                    }),
                            Route.get("/slow", "An explanation").costly().to(String.class, call -> {
                                slowCalls.add(call);
                                return slowReply;
                            }),
                            Route.get("/ready", "A check").open().json(String.class, _ -> completedFuture("")),
                            Route.get("/wait", "A small, slow read").to(String.class, _ -> slowReply),
                            Route.post("/items", "A write")
                                    .takesBatchesOf(String.class, 1 << 20, _ -> {})
                                    .json(String.class, _ -> completedFuture(""))),
                    token -> new Caller(token, Role.OPERATOR, List.of()),
                    (_, _, _) -> {},
                    () -> Tempo.of(3, 3, 3)));

    @AfterEach
    void nothingIsHeldOnceTheClientsAreGone() throws IOException {
        try (server) {
            for (RawConnection connection : connections) {
                connection.close();
            }
            slowReply.complete(Reply.json(""));
            await().until(() -> server.heldBytes() == 0 && server.connections() == 0);
        }
    }

    @Test
    void unreadAnswersToClientsWithNoTokenLeaveTokensAllTheirRoom() throws IOException {
        for (int i = 0; i < 60; i++) {
            connect().send(("GET /" + (i % 2 == 0 ? "script" : "style") + " HTTP/1.1\r\n\r\n").repeat(4));
        }
        await().until(() -> server.heldBytes() > 2 * FULL_PAGE_BYTES);

        for (int i = 0; i < 5; i++) {
            connect().send(get("other", "/slow"));
        }

        await().until(() -> slowCalls.size() == 5);
    }

    @Test
    void unreadAnswersThatOutgrowTheirRoomFailNoCheckOfReadiness() throws IOException {
        for (int i = 0; i < 10; i++) {
            connect().send("GET /late HTTP/1.1\r\n\r\n");
        }
        await().until(() -> slowCalls.size() == 10);
        slowReply.complete(Reply.of(200, Json.CONTENT_TYPE, new byte[5 * FULL_PAGE_BYTES]));
        await().until(() -> server.heldBytes() > LIMITS.answerBytes());

        assertThat(connect().send("GET /ready HTTP/1.1\r\n\r\n").read().status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/ready", "/page", "/nothing"})
    void pipelinedRequestsWithNoTokenAreQueuedOnlyWithinABudget(String path) throws IOException {
        String requests = ("GET " + path + " HTTP/1.1\r\n" + "a:\r\n".repeat(150) + "\r\n").repeat(100);
        for (int i = 0; i < 20; i++) {
            connect().send(get("token" + i, "/wait") + requests + "GET /ready HTTP/1.1\r\nConnection: close\r\n\r\n");
        }
        await().until(() -> server.heldBytes() > LIMITS.answerBytes() / 8);
        assertThat(connect().send("GET /ready HTTP/1.1\r\n\r\n").read().status())
                .isEqualTo(200);
        assertThat(server.heldBytes()).isLessThan(LIMITS.answerBytes() / 4);

        slowReply.complete(Reply.json(""));
        long answers = 0;
        for (RawConnection connection : connections.subList(0, 20)) {
            String rest = connection.rest();
            assertThat(rest).containsOnlyOnce("connection: close");
            answers += Pattern.compile("HTTP/1.1 ").matcher(rest).results().count();
        }
        assertThat(answers).isBetween(100L, 20L * 102 - 1);
    }

    @Test
    void fullPagesThatAreNotReadFailNoOtherRead() throws IOException {
        for (int i = 0; i < 150; i++) {
            connect().send(get("greedy", "/page?limit=10000").repeat(4));
        }
        await().until(() -> server.heldBytes() > 4 * FULL_PAGE_BYTES);

        RawConnection other = connect();
        for (int i = 0; i < 20; i++) {
            assertThat(other.send(get("other", i % 5 == 0 ? "/page?limit=10000" : "/page"))
                            .read()
                            .status())
                    .isEqualTo(200);
        }
        assertThat(server.heldBytes()).isLessThan(LIMITS.answerBytes());
    }

    @Test
    void aTokensCostlyReadsRunAFewAtATimeAndAllGetTheirTurn() throws IOException {
        List<RawConnection> greedy = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            greedy.add(connect().send(get("greedy", "/slow")));
        }
        await().until(() -> slowCalls.size() >= 2);
        assertThat(connect().send(get("other", "/page")).read().status()).isEqualTo(200);
        assertThat(slowCalls).hasSizeLessThan(10);

        slowReply.complete(Reply.json(""));
        for (RawConnection connection : greedy) {
            assertThat(connection.read().status()).isIn(200, 429);
        }
        assertThat(connect().send(get("greedy", "/slow")).read().status()).isEqualTo(200);
    }

    @Test
    void aReadThatFindsNoTurnIsRefused() throws IOException {
        for (int i = 0; i < 20; i++) {
            connect().send(get("greedy", "/slow"));
        }
        await().until(() -> slowCalls.size() == 5);

        assertThat(connect().send(get("greedy", "/slow")).read().body())
                .contains("429", "this token has too many reads");
    }

    @Test
    void aReadWhoseClientHasGoneAsksNoShardAgain() throws Exception {
        RawConnection client = connect().send(get("one", "/slow"));
        Call call = slowCalls.take();
        try (FakeCluster cluster = new FakeCluster()) {
            cluster.on(Search.ReadEnd.class, (_, _) -> new Search.End(1, 1));
            Shards shards = new CallersShards(cluster, call);
            assertThat(shards.callLeader(ShardId.click(0), new Search.ReadEnd(), 1000))
                    .isCompleted();

            client.close();
            await().until(call::isAbandoned);
            assertThat(shards.callLeader(ShardId.click(0), new Search.ReadEnd(), 1000))
                    .isCompletedExceptionally();
            assertThat(cluster.asked(Search.ReadEnd.class)).hasSize(1);
        }
    }

    @Test
    void unfinishedBodiesLeaveRoomForAnotherTokensWrites() throws IOException {
        for (int i = 0; i < 80; i++) {
            connect().send(post("greedy", 100_000).substring(0, 100_000));
        }
        await().until(() -> server.heldBytes() > 3_000_000);

        assertThat(connect().send(post("other", 300_000)).read().status()).isEqualTo(200);
    }

    @Test
    void newConnectionsWaitWhileOldOnesAreSlowToClose() throws Exception {
        connect().send(get("one", "/slow"));
        CompletableFuture<Done> held = new CompletableFuture<>();
        CompletableFuture<Done> release = new CompletableFuture<>();
        slowCalls.take().loop().execute(() -> {
            held.complete(Done.DONE);
            release.join();
        });
        try {
            held.join();
            for (int i = 0; i < 3 * CONNECTIONS; i++) {
                connect();
            }
        } finally {
            release.complete(Done.DONE);
        }

        assertThat(connections.getLast().send(get("two", "/page")).read().status())
                .isEqualTo(200);
    }

    @Test
    void idleConnectionsKeepNobodyOutAndStayWithinTheLimit() throws IOException {
        RawConnection settled = connect();
        assertThat(settled.send(get("one", "/page")).read().status()).isEqualTo(200);
        for (int i = 0; i < 3 * CONNECTIONS; i++) {
            RawConnection idle = connect();
            if (i % 20 == 0) {
                assertThat(idle.send(get("greedy", "/page")).read().status()).isEqualTo(200);
            }
            assertThat(server.connections()).isLessThanOrEqualTo(CONNECTIONS + ConnectionTable.MAX_CLOSING);
        }

        assertThat(connections.get(2).rest()).isEmpty();
        assertThat(settled.send(get("one", "/page")).read().status()).isEqualTo(200);
    }

    @Test
    void connectionsLeaveHalfOfTheDescriptors() {
        long limit =
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();

        assertThat((long) HttpLimits.forHeap(64L << 30).connections()).isLessThanOrEqualTo(limit / 2);
    }

    private CompletableFuture<Reply> openPage() {
        return completedFuture(Reply.of(200, Json.CONTENT_TYPE, page));
    }

    private RawConnection connect() throws IOException {
        connections.add(new RawConnection(server.address().getPort()));
        return connections.getLast();
    }

    private static String get(String token, String path) {
        return "GET " + path + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    }

    private static String post(String token, int bytes) {
        return "POST /items HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\nContent-Length: " + bytes + "\r\n\r\n"
                + " ".repeat(bytes);
    }
}
