package clickledger.client;

import static clickledger.client.StubNode.ALL_ACCEPTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.Outcome.Status;
import clickledger.client.StubNode.Answer;
import clickledger.client.StubNode.Received;
import clickledger.client.http.Routes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client before three stubs, each of which leads a third of the keys. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RoutingTest {
    private static final Duration NEVER = Duration.ofHours(1);
    private static final Answer DUPLICATE =
            new Answer(200, "{\"accepted\":0,\"results\":[{\"index\":0,\"status\":\"duplicate\"}]}");
    private static final Answer TOO_OLD = new Answer(
            422, "{\"accepted\":0,\"results\":[{\"index\":0,\"status\":\"rejected\",\"code\":\"too_old\"}]}");

    private final List<StubNode> nodes = new ArrayList<>();
    private final CompletableFuture<Answer> gate = new CompletableFuture<>();
    private final AtomicInteger askedForRoutes = new AtomicInteger();
    private volatile BiFunction<Integer, Received, Answer> script = (_, _) -> ALL_ACCEPTED;
    private volatile List<Integer> leaders = List.of(1, 2, 3);
    private volatile List<String> states = List.of("ready", "ready", "ready");
    private int ids;

    @BeforeEach
    void start() throws IOException {
        for (int id : leaders) {
            StubNode node = new StubNode(request -> script.apply(id, request));
            node.routes = () -> {
                askedForRoutes.incrementAndGet();
                return new Answer(200, routes(id));
            };
            nodes.add(node);
        }
    }

    @AfterEach
    void stop() {
        gate.complete(ALL_ACCEPTED);
        nodes.forEach(StubNode::close);
    }

    @Test
    void clicksAndReadsGoToTheirLeadersAndFollowThem() {
        try (ClickLedgerClient client = options().open()) {
            sendUntil(client, this::allWentToTheirLeaders);
            leaders = List.of(3, 1, 1);
            sendUntil(client, this::allWentToTheirLeaders);

            for (long advertiser : List.of(1L, 4L, 5L, Long.MAX_VALUE)) {
                String path = "/v1/advertisers/" + advertiser + "/counts";
                StubNode leader = node(known().leaderOfAdvertiser(advertiser));
                sendUntil(client, () -> {
                    leader.received.clear();
                    IntStream.range(0, 6).forEach(_ -> client.get(path));
                    return leader.received.size() == 6;
                });
            }
        }
    }

    @Test
    void aSmallSendersClicksGoTogetherThroughOneGateway() {
        try (ClickLedgerClient client = options().open()) {
            sendUntil(client, this::allWentToTheirLeaders);
            sendUntil(client, () -> {
                forget();
                IntStream.range(0, 6).forEach(_ -> send(client, 30));
                return nodes.stream().anyMatch(node -> node.received.size() == 6);
            });
            assertThat(nodes).flatMap(node -> node.received).hasSize(6);
        }
    }

    @Test
    void aCallersBatchIsSplitAndEachOutcomeStaysWithItsItem() {
        try (ClickLedgerClient client = options().open()) {
            sendUntil(client, this::allWentToTheirLeaders);
            script = (_, request) -> {
                List<String> got = request.clickIds();
                return new Answer(
                        422,
                        IntStream.range(0, got.size())
                                .mapToObj(i -> "{\"index\":%d,\"status\":\"rejected\",\"detail\":\"%s\"}"
                                        .formatted(i, got.get(i)))
                                .collect(joining(",", "{\"accepted\":0,\"results\":[", "]}")));
            };
            List<String> sent =
                    IntStream.range(0, 600).mapToObj(i -> "k" + i % 400).toList();
            Batch.Builder batch = new Batch.Builder(Batch.Kind.VERDICTS);
            for (String id : sent) {
                byte[] json = ("{\"verdict_id\":\"v\",\"click_id\":\"" + id + "\"}").getBytes(UTF_8);
                batch.addJson(json, 0, json.length);
            }

            BatchResult result = client.send(batch.build()).join();

            assertThat(result.outcomes()).map(Outcome::detail).isEqualTo(sent);
            assertThat(result.requests()).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"slow", "draining", "stopping", "down", "of_a_later_release"})
    void aNodeThatTheRoutesAdviseAgainstGetsNothingUntilItIsReady(String state) {
        try (ClickLedgerClient client = options().open()) {
            states = List.of("ready", state, "ready");
            sendUntil(client, () -> node(2).received.isEmpty());
            states = List.of("ready", "ready", "ready");
            sendUntil(client, this::allWentToTheirLeaders);
        }
    }

    @Test
    void aNodeThatIsSlowOnlyForThisClientIsAvoidedUntilItIsQuickAgain() {
        try (ClickLedgerClient client = options().open()) {
            sendUntil(client, this::allWentToTheirLeaders);
            node(2).health = () -> {
                LockSupport.parkNanos(Duration.ofMillis(400).toNanos());
                return new Answer(200, "{}");
            };
            sendUntil(client, () -> node(2).received.isEmpty());
            node(2).health = node(1).health;
            sendUntil(client, this::allWentToTheirLeaders);
        }
    }

    @Test
    void overPlainHttpANodeThatWasNotGivenIsNeverContacted() {
        AtomicInteger contacts = new AtomicInteger();
        node(3).health = node(3).routes = () -> new Answer(200, "" + contacts.incrementAndGet());
        try (ClickLedgerClient client = optionsFor(node(1).url(), node(2).url()).open()) {
            sendUntil(client, () -> !node(3).received.isEmpty() || askedForRoutes.get() >= 3);
        }
        assertThat(node(3).received).isEmpty();
        assertThat(contacts).hasValue(0);
    }

    @Test
    void behindALoadBalancerNothingIsRouted() throws IOException {
        try (StubNode balancer = StubNode.answering(ALL_ACCEPTED);
                ClickLedgerClient client = optionsFor(balancer.url()).open()) {
            balancer.routes = node(1).routes;
            sendUntil(client, () -> askedForRoutes.get() > 0);
            IntStream.range(0, 50).forEach(_ -> send(client, 300));

            assertThat(balancer.received)
                    .allMatch(request -> request.body().lines().count() == 300);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void anIdsItemsKeepTheirOrderWhileLeadersMoveAndRequestsFail(long seed) {
        Random random = new Random(seed);
        List<Click> sent = new ArrayList<>();
        List<Click> stored = Collections.synchronizedList(new ArrayList<>());
        try (ClickLedgerClient client = options()
                .batching(50, Duration.ofMillis(3))
                .bufferBytes(100_000)
                .open()) {
            script = (_, request) -> {
                if (random.nextInt(5) == 0) {
                    return new Answer(503, "{}");
                }
                request.body()
                        .lines()
                        .map(ClientJson.MAPPER::readTree)
                        .forEach(row -> stored.add(click(
                                row.get("click_id").asString(), row.get("ad_id").asLong())));
                return ALL_ACCEPTED;
            };
            while (askedForRoutes.get() < 6) {
                leaders = List.of(1 + random.nextInt(3), 1 + random.nextInt(3), 1 + random.nextInt(3));
                sent.add(click("id-" + random.nextInt(random.nextInt(20) == 0 ? 3 : 2_000), sent.size()));
                client.submit(sent.getLast());
            }
        }
        assertThat(stored.stream().collect(groupingBy(Click::clickId)))
                .isEqualTo(sent.stream().collect(groupingBy(Click::clickId)));
    }

    @Test
    void aClickThatOthersOvertakeIsSentAgainAndItsDuplicateSaysSo() {
        assertThat(hedged(gate::join, DUPLICATE))
                .returns(Status.DUPLICATE, Outcome::status)
                .returns("hedged", Outcome::code);
    }

    @Test
    void aHedgedClickIsRejectedOnlyIfBothCopiesAre() {
        assertThat(hedged(() -> TOO_OLD, TOO_OLD).status()).isEqualTo(Status.REJECTED);
        assertThat(hedged(() -> TOO_OLD, ALL_ACCEPTED).status()).isEqualTo(Status.ACCEPTED);
        assertThat(hedged(() -> ALL_ACCEPTED, TOO_OLD).status()).isEqualTo(Status.ACCEPTED);
        assertThat(hedged(() -> TOO_OLD, new Answer(504, "{}")).status()).isEqualTo(Status.RETRY);
    }

    /** A read that is not hedged is repeated only after 20 s. */
    @Test
    @Timeout(value = 19, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aReadThatOthersOvertakeIsAnsweredThroughAnotherNode() {
        int leader = known().leaderOfAdvertiser(1);
        script = (id, request) ->
                id == leader && request.target().endsWith("/ads/7/counts?late") ? gate.join() : ALL_ACCEPTED;
        try (ClickLedgerClient client = options().open()) {
            sendUntil(client, this::allWentToTheirLeaders);
            while (node(leader).received.stream()
                    .noneMatch(request -> request.target().endsWith("late"))) {
                CompletableFuture<?> late = client.getAsync("/v1/advertisers/1/ads/7/counts?late");
                while (!late.isDone()) {
                    client.get("/v1/advertisers/1/counts?quick");
                }
                late.join();
            }
        }
    }

    @Test
    void readsGoThroughOtherNodesWhileTheLeadersConnectionsAreAllTaken() {
        int leader = known().leaderOfAdvertiser(1);
        try (ClickLedgerClient client = options().ioThreads(1).connections(0, 6).open()) {
            sendUntil(client, this::allWentToTheirLeaders);
            script = (id, _) -> id == leader ? gate.join() : ALL_ACCEPTED;
            List<CompletableFuture<?>> reads = new ArrayList<>();
            while (reads.stream().noneMatch(CompletableFuture::isDone)) {
                assertThat(reads).hasSizeLessThan(1000);
                reads.add(client.getAsync("/v1/advertisers/1/ledger"));
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
            gate.complete(ALL_ACCEPTED);
            reads.forEach(CompletableFuture::join);
        }
    }

    @Test
    void aDashboardIsReadThroughTheNearestNodeIfItsLeaderIsFar() {
        int near = known().leaderOfAdvertiser(1) % 3 + 1;
        nodes.stream()
                .filter(node -> !node.equals(node(near)))
                .forEach(far -> far.health = () -> {
                    LockSupport.parkNanos(Duration.ofMillis(60).toNanos());
                    return new Answer(200, "{}");
                });
        try (ClickLedgerClient client = options().open()) {
            sendUntil(client, () -> {
                forget();
                IntStream.range(0, 6).forEach(_ -> client.get("/v1/advertisers/1/counts?step=day"));
                return node(near).received.size() == 6;
            });
            sendUntil(client, this::allWentToTheirLeaders);
        }
    }

    /** The first try is answered only after the second has come. */
    private Outcome hedged(Supplier<Answer> first, Answer second) {
        AtomicInteger tries = new AtomicInteger();
        CompletableFuture<Answer> secondCame = new CompletableFuture<>();
        script = (_, request) -> {
            if (!request.body().contains("late")) {
                return ALL_ACCEPTED;
            }
            if (tries.getAndIncrement() > 0) {
                secondCame.complete(second);
                return second;
            }
            secondCame.join();
            return first.get();
        };
        try (ClickLedgerClient client = options().hedging(true).open()) {
            sendUntil(client, this::allWentToTheirLeaders);
            CompletableFuture<BatchResult> result = client.send(batchOf("late", 1));
            while (!result.isDone()) {
                client.send(batchOf("c", 300)).join();
            }
            assertThat(result.join().requests()).isEqualTo(2);
            return result.join().outcomes().getFirst();
        }
    }

    private static Batch batchOf(String prefix, int clicks) {
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        for (int i = 0; i < clicks; i++) {
            byte[] json = ItemJson.of(click(prefix + i, 1));
            batch.addJson(json, 0, json.length);
        }
        return batch.build();
    }

    private String routes(int speaker) {
        String members = IntStream.rangeClosed(1, 3)
                .mapToObj(id ->
                        "{\"id\":%d,\"url\":\"%s\",\"state\":\"%s\"}".formatted(id, node(id).url(), states.get(id - 1)))
                .collect(joining(","));
        String ranges = IntStream.range(0, 3)
                .mapToObj(i -> "{\"from\":%d,\"node\":%d}".formatted((1L << 32) / 3 * i, leaders.get(i)))
                .collect(joining(","));
        return "{\"node\":%d,\"nodes\":[%s],\"clicks\":[%s],\"advertisers\":[%s]}"
                .formatted(speaker, members, ranges, ranges);
    }

    private Routes known() {
        return Routes.parse(routes(1).getBytes(UTF_8));
    }

    private boolean allWentToTheirLeaders() {
        Routes routes = known();
        return Stream.of(1, 2, 3)
                .allMatch(id -> node(id).received.stream()
                        .flatMap(request -> request.clickIds().stream())
                        .allMatch(click -> routes.leaderOfClick(click.getBytes(UTF_8), 0, click.length()) == id));
    }

    /** The stubs then hold only the last three flushes, which taken in turn would reach all of them. */
    private void sendUntil(ClickLedgerClient client, BooleanSupplier done) {
        do {
            forget();
            IntStream.range(0, 3).forEach(_ -> send(client, 300));
        } while (!done.getAsBoolean());
    }

    private void send(ClickLedgerClient client, int clicks) {
        IntStream.range(0, clicks).forEach(_ -> client.submit(click("c" + ids++, 1)));
        client.flush();
    }

    private void forget() {
        nodes.forEach(node -> node.received.clear());
    }

    private StubNode node(int id) {
        return nodes.get(id - 1);
    }

    private ClientOptions options() {
        return optionsFor(nodes.stream().map(StubNode::url).toArray(String[]::new));
    }

    private static ClientOptions optionsFor(String... urls) {
        return ClickLedgerClient.to(urls)
                .batching(500, NEVER)
                .stallTimeout(NEVER)
                .hedging(false);
    }

    private static Click click(String id, long adId) {
        return new Click(id, 17, adId, Instant.parse("2027-01-05T12:00:00Z"), 250_000, null);
    }
}
