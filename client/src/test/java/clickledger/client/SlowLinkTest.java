package clickledger.client;

import static clickledger.client.StubNode.ALL_ACCEPTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.Outcome.Status;
import clickledger.client.StubNode.Answer;
import clickledger.client.http.Response;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When answers are slow to come, the client neither makes it worse nor waits for ever. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class SlowLinkTest {
    private static final Duration NEVER = Duration.ofHours(1);

    private final CompletableFuture<Answer> gate = new CompletableFuture<>();

    @AfterEach
    void openTheGate() {
        gate.complete(ALL_ACCEPTED);
    }

    @Test
    void aBacklogDoesNotLeaveAllAtOnce() throws IOException {
        try (StubNode node = new StubNode(request -> request.body().isEmpty() ? ALL_ACCEPTED : gate.join());
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            var results = Stream.generate(() -> client.send(batchOf(64 << 10)))
                    .limit(100)
                    .toList();
            // It gets its connection after every batch that has left.
            client.get("/v1/status");
            int left = node.received.size();
            gate.complete(ALL_ACCEPTED);

            assertThat(left).isLessThan(20);
            assertThat(results).allMatch(result -> result.join().count(Status.ACCEPTED) == 1);
        }
    }

    @Test
    void aBatchThatTakesLongerThanItsFirstTryGetsThrough() throws IOException {
        Supplier<Answer> slowly = () -> new CompletableFuture<Answer>()
                .completeOnTimeout(ALL_ACCEPTED, 7_500, TimeUnit.MILLISECONDS)
                .join();
        try (StubNode node = new StubNode(_ -> slowly.get());
                ClickLedgerClient client = ClickLedgerClient.to(node.url())
                        .writeTimeout(Duration.ofSeconds(50))
                        .open()) {
            assertThat(client.send(batchOf(10)).join().count(Status.ACCEPTED)).isOne();
        }
    }

    @Test
    void noNodeIsLeftForOneThatIsAsSlow() throws Exception {
        CountDownLatch checks = new CountDownLatch(8);
        try (StubNode one = new StubNode(_ -> gate.join());
                StubNode other = new StubNode(_ -> gate.join());
                ClickLedgerClient client = ClickLedgerClient.to(one.url(), other.url())
                        .stallTimeout(Duration.ofMillis(100))
                        .readTimeout(NEVER)
                        .open()) {
            one.health = other.health = () -> {
                checks.countDown();
                return gate.join();
            };
            var read = client.getAsync("/v1/status");
            checks.await();
            int sent = one.received.size() + other.received.size();
            gate.complete(ALL_ACCEPTED);
            read.join();

            assertThat(sent).isLessThan(2);
        }
    }

    @Test
    void aNodeWhoseWritesAreAllSlowIsNotLeftForASilenceOfThatLength() throws IOException {
        Function<Long, Answer> after = ms -> new CompletableFuture<Answer>()
                .completeOnTimeout(ALL_ACCEPTED, ms, TimeUnit.MILLISECONDS)
                .join();
        try (StubNode busy = new StubNode(_ -> after.apply(1_500L));
                StubNode other = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client =
                        ClickLedgerClient.to(busy.url(), other.url()).open()) {
            while (busy.received.size() < 200) {
                IntStream.range(0, 200).forEach(_ -> client.send(batchOf(10)));
                client.flush();
            }
            busy.health = gate::join;

            var results =
                    Stream.generate(() -> client.send(batchOf(10))).limit(20).toList();

            assertThat(results).allMatch(result -> result.join().requests() == 1);
        }
    }

    /** The download itself fills the link's queue, so the checks of its node come late, though another's may not. */
    @Test
    void aNodeWhoseAnswerIsArrivingIsNotLeft() throws Exception {
        AtomicInteger downloads = new AtomicInteger();
        HttpServer busy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        busy.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        busy.createContext("/health/ready", _ -> gate.join());
        busy.createContext("/v1", exchange -> {
            downloads.incrementAndGet();
            exchange.sendResponseHeaders(200, 0);
            for (int piece = 0; piece < 700; piece++) {
                exchange.getResponseBody().write(' ');
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(5_000_000);
            }
            exchange.close();
        });
        busy.start();
        try (StubNode other = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(
                                "http://127.0.0.1:" + busy.getAddress().getPort(), other.url())
                        .stallTimeout(Duration.ofSeconds(2))
                        .readTimeout(NEVER)
                        .open()) {
            Response last;
            do {
                last = client.request("GET", "/v1/lines.csv", null);
            } while (downloads.get() == 0);
            assertThat(last.body()).hasSize(700);
        } finally {
            busy.stop(0);
        }
    }

    @Test
    void aReadWhoseAnswerKeepsArrivingOutlastsItsTimeout() throws IOException {
        HttpServer slow = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        slow.createContext("/v1", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            // Past the timeout, and the time that a last try is given.
            for (int piece = 0; piece < 2400; piece++) {
                exchange.getResponseBody().write(' ');
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(5_000_000);
            }
            exchange.close();
        });
        slow.start();
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        "http://127.0.0.1:" + slow.getAddress().getPort())
                .readTimeout(Duration.ofSeconds(5))
                .open()) {
            assertThat(client.request("GET", "/v1/lines.csv", null).body()).hasSize(2400);
        } finally {
            slow.stop(0);
        }
    }

    @Test
    void aReadWithALongTimeoutIsRepeatedIfItsConnectionIsSilent() throws IOException {
        AtomicInteger tries = new AtomicInteger();
        try (StubNode node = new StubNode(_ -> tries.getAndIncrement() == 0 ? gate.join() : new Answer(200, "{}"));
                ClickLedgerClient client =
                        ClickLedgerClient.to(node.url()).readTimeout(NEVER).open()) {
            assertThat(client.get("/v1/feed")).isEmpty();
        }
    }

    /** As behind a firewall that has forgotten them. */
    @Test
    void oneSilentConnectionCostsOneTimeoutHoweverManyAreIdle() throws Exception {
        CountDownLatch opened = new CountDownLatch(8);
        Set<InetSocketAddress> forgotten = ConcurrentHashMap.newKeySet();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        node.createContext("/v1", exchange -> {
            if (opened.getCount() > 0) {
                forgotten.add(exchange.getRemoteAddress());
                opened.countDown();
                while (opened.getCount() > 0) {
                    LockSupport.parkNanos(1_000_000);
                }
            } else if (forgotten.contains(exchange.getRemoteAddress())) {
                gate.join();
            }
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write("{}".getBytes(UTF_8));
            exchange.close();
        });
        node.start();
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        "http://127.0.0.1:" + node.getAddress().getPort())
                .readTimeout(Duration.ofSeconds(5))
                .open()) {
            Stream.generate(() -> client.getAsync("/v1/status"))
                    .limit(8)
                    .toList()
                    .forEach(CompletableFuture::join);

            assertThatThrownBy(() -> client.get("/v1/status")).hasMessageContaining("did not answer");
            assertThat(client.get("/v1/status")).isEmpty();
        } finally {
            gate.complete(ALL_ACCEPTED);
            node.stop(0);
        }
    }

    /** Each would otherwise wait its turn for the one connection, and hold that for a try's seconds. */
    @Test
    void writesThatWaitForAConnectionEndWithTheirTime() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
                ClickLedgerClient client = ClickLedgerClient.to("http://127.0.0.1:" + silent.getLocalPort())
                        .connections(0, 1)
                        .batching(1, NEVER)
                        .writeTimeout(Duration.ofSeconds(1))
                        .open()) {
            List<CompletableFuture<Outcome>> outcomes = IntStream.range(0, 100)
                    .mapToObj(i -> client.submit(new Click("c" + i, 17, 4211, Instant.EPOCH, 1, null)))
                    .toList();
            assertThat(outcomes).allMatch(outcome -> outcome.join().status() == Status.RETRY);
        }
    }

    private static Batch batchOf(int bytes) {
        byte[] item = ("{" + " ".repeat(bytes) + "}").getBytes(UTF_8);
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        batch.addJson(item, 0, item.length);
        return batch.build();
    }
}
