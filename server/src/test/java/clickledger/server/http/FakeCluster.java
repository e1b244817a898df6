package clickledger.server.http;

import static org.awaitility.Awaitility.await;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.net.Transport;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.tokens.TokenRequests;
import clickledger.recount.Scratch;
import clickledger.server.admin.auth.ReplacedAdmins;
import clickledger.server.admin.auth.Secrets;
import clickledger.server.admin.auth.TokenCache;
import clickledger.server.node.HttpApi;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The real HTTP API on a free port, in front of shards whose answers a test chooses. */
public final class FakeCluster implements Shards, Transport, AutoCloseable {
    public static final String ADMIN = Secrets.create();
    public static final long NOW_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    public static final ClusterSpec SPEC = new ClusterSpec(
            "test",
            NOW_MS,
            true,
            BillingCalendar.of(ZoneOffset.UTC, 22_500_000, NOW_MS),
            "USD",
            2,
            3,
            3,
            ClusterSpec.Salting.HOT,
            1,
            1000);

    public final List<Attempt> attempts = Collections.synchronizedList(new ArrayList<>());
    public final List<FraudVerdict> verdicts = Collections.synchronizedList(new ArrayList<>());
    public final List<Request<?>> requests = Collections.synchronizedList(new ArrayList<>());
    public volatile ClockStatus clock = new ClockStatus(NOW_MS, NOW_MS, 0);
    public final Map<Class<?>, Long> lastTimeoutsMs = new ConcurrentHashMap<>();
    public volatile boolean hasKnownLeaders = true;
    public volatile int formatVersion = Integer.MAX_VALUE;
    public volatile List<Peers.NodeView> nodes = List.of(node(1, Peers.State.READY, true));

    private final Set<String> knownIds = ConcurrentHashMap.newKeySet();
    private final Map<Class<?>, BiFunction<ShardId, Request<?>, Object>> answers = new ConcurrentHashMap<>();
    private final Map<Class<?>, Function<Request<?>, CompletableFuture<?>>> services = new ConcurrentHashMap<>();
    private final Path configDir;
    private final HttpApi api;

    /** A write waits for as long as the test holds its shard's answer. */
    public FakeCluster() {
        this(limitsWithWriteMs(600_000), List.of());
    }

    public FakeCluster(HttpLimits limits, List<Route> moreRoutes) {
        this(limits, moreRoutes, null);
    }

    public FakeCluster(HttpLimits limits, List<Route> moreRoutes, SslContext tls) {
        this(limits, moreRoutes, tls, SPEC);
    }

    public FakeCluster(HttpLimits limits, List<Route> moreRoutes, SslContext tls, ClusterSpec spec) {
        on(StoreAttempts.class, this::store);
        on(StoreVerdicts.class, this::store);
        on(
                TokenRequests.ReadChanges.class,
                (_, read) -> new TokenRequests.Changes(List.of(), read.afterVersion(), false));
        try {
            configDir = Files.createTempDirectory("fake-node");
            api = new HttpApi(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    tls == null ? null : () -> tls,
                    limits,
                    new NodeServices(
                            spec,
                            true,
                            this,
                            this,
                            () -> nodes,
                            Set::of,
                            gate -> gate.isOpenAt(formatVersion),
                            new PrometheusRegistry()),
                    tokenConfig(configDir, ADMIN, false),
                    tokens -> tokens,
                    moreRoutes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        await().pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(1)).until(api::knowsTokens);
    }

    public static HttpLimits limitsWithWriteMs(long writeMs) {
        HttpLimits usual = HttpLimits.forHeap(1L << 30);
        return new HttpLimits(
                usual.bodyBytes(), usual.answerBytes(), usual.connections(), usual.slowMs(), usual.idleMs(), writeMs);
    }

    /** For a new run of a node whose boot folder is {@code boot} in that one. */
    public TokenCache.Config tokenConfig(Path folder, String adminToken, boolean adminRevoked) throws IOException {
        return new TokenCache.Config(
                new LocalDisk(folder),
                new LocalDisk(folder.resolve("boot")),
                System.nanoTime(),
                Secrets.sha256(adminToken),
                adminRevoked,
                ReplacedAdmins.read(new LocalDisk(folder)),
                () -> clock);
    }

    public static Peers.NodeView node(int id, Peers.State state, boolean leading) {
        List<ReplicaReport> replicas = SPEC.initialMap().allShards().stream()
                .filter(_ -> state != Peers.State.DOWN)
                .map(shard -> new ReplicaReport(shard, state == Peers.State.READY, leading, 1, 7, List.of(1, 2, 3)))
                .toList();
        return new Peers.NodeView(new Member(id, "peer", "http://node-" + id, "zone-" + id), state, replicas);
    }

    /** The answer may be a value or a future, and may throw a {@link Refusal}. Other requests are unavailable. */
    public <Q extends Request<?>> void on(Class<Q> type, BiFunction<ShardId, Q, Object> answer) {
        answers.put(type, (shard, request) -> answer.apply(shard, type.cast(request)));
    }

    public <Q> List<Q> asked(Class<Q> type) {
        return List.copyOf(requests).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    public HttpApi api() {
        return api;
    }

    public TestClient client() {
        return new TestClient(api.address().getPort(), ADMIN);
    }

    public Stored store(ShardId shard, StoreAttempts request) {
        byte[] statuses = new byte[request.count()];
        int item = 0;
        for (AttemptRows rows = new AttemptRows(request.rows()); rows.next(); ) {
            Attempt attempt = rows.toAttempt();
            requireRoute(shard, attempt.clickId());
            attempts.add(attempt);
            ItemStatus status = attempt.validityAt(NOW_MS);
            boolean repeat = status == ItemStatus.ACCEPTED && !knownIds.add(attempt.clickId());
            statuses[item++] = (repeat ? ItemStatus.DUPLICATE : status).code();
        }
        return new Stored(NOW_MS, statuses);
    }

    private Stored store(ShardId shard, StoreVerdicts request) {
        byte[] statuses = new byte[request.verdicts().size()];
        int item = 0;
        for (FraudVerdict verdict : request.verdicts()) {
            requireRoute(shard, verdict.clickId());
            verdicts.add(verdict);
            statuses[item++] = (knownIds.contains(verdict.clickId()) ? ItemStatus.ACCEPTED : ItemStatus.PENDING).code();
        }
        return new Stored(NOW_MS, statuses);
    }

    private static void requireRoute(ShardId shard, String clickId) {
        if (!SPEC.initialMap().clickShardOf(clickId).equals(shard)) {
            throw new AssertionError(clickId + " was sent to " + shard);
        }
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        if (request instanceof Query<R> query) {
            return callLeader(shard, query.request(), timeoutMs);
        }
        requests.add(request);
        lastTimeoutsMs.put(request.getClass(), timeoutMs);
        try {
            Object answer = answers.getOrDefault(request.getClass(), (_, _) -> {
                        throw new Refusal(Refusal.Code.UNAVAILABLE, shard + " has no leader in reach");
                    })
                    .apply(shard, request);
            return (CompletableFuture<R>)
                    (answer instanceof CompletableFuture<?> later ? later : CompletableFuture.completedFuture(answer));
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return callLeader(shard, request, timeoutMs);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        var service = node == self() ? services.get(request.getClass()) : null;
        return service != null
                ? (CompletableFuture<R>) service.apply(request)
                : CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "node " + node + " is away"));
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return List.of(self());
    }

    @Override
    public boolean hasKnownLeader(ShardId shard) {
        return hasKnownLeaders;
    }

    @Override
    public int self() {
        return 1;
    }

    @Override
    public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
        return callNode(node, request, timeoutMs);
    }

    @Override
    public void send(int node, Request<?> request) {}

    @Override
    public void reset(int node) {}

    @Override
    public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
        services.put(type, request -> handler.handle(self(), type.cast(request)));
    }

    @Override
    public void close() {
        api.close();
        Scratch.delete(configDir);
    }
}
