package clickledger.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Sends each request to the node that {@link Steering} chooses. Repeating a failed request is up to the caller. */
public final class Nodes implements AutoCloseable {
    private static final long WATCH_INTERVAL_MS = 50;

    /** A timer for each request would wake a thread twice more. */
    private static final long DEADLINE_INTERVAL_MS = 200;

    /** Checks that look for a slow node are no more frequent than this, nor than one for so many requests. */
    private static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private static final int REQUESTS_PER_PROBE = 10;

    private final Connector connector;
    private final Settings settings;
    private final EventLoopGroup loops;
    private final List<EventLoop> eachLoop;
    private final Steering steering;
    private final RouteWatch routeWatch;
    private final Hedges hedges;
    private final SendWindow link = new SendWindow(System::nanoTime);
    private final Set<Deadline> deadlines = ConcurrentHashMap.newKeySet();
    private final LongAdder steerableRequests = new LongAdder();

    // These belong to the thread that watches.
    private long probedNs = System.nanoTime();
    private long requestsWhenProbed;
    private int probes;

    private record Deadline(long atNs, Runnable end) {}

    /** Connections are counted over all nodes. */
    public record Settings(
            int threads, int minConnections, int maxConnections, Duration stallTimeout, boolean routing) {}

    public Nodes(List<BaseUrl> urls, Connector connector, Settings settings) {
        this.connector = connector;
        this.settings = settings;
        loops = new MultiThreadIoEventLoopGroup(
                settings.threads, new DefaultThreadFactory("clickledger-client", true), NioIoHandler.newFactory());
        eachLoop = Stream.generate(loops::next).limit(settings.threads).toList();
        steering = new Steering(urls.stream().map(url -> endpoint(url, true)).toList(), this::learn);
        routeWatch = new RouteWatch(steering);
        hedges = new Hedges(steering, this::scheduleUnlessClosed);
        eachLoop.get(0)
                .scheduleWithFixedDelay(this::watch, WATCH_INTERVAL_MS, WATCH_INTERVAL_MS, MILLISECONDS)
                .addListener(Nodes::reportFailure);
        loops.scheduleWithFixedDelay(this::giveUpWhatIsDue, DEADLINE_INTERVAL_MS, DEADLINE_INTERVAL_MS, MILLISECONDS)
                .addListener(Nodes::reportFailure);
    }

    /** It gets no request until it has passed a check, since the client's network may not reach it. */
    private Optional<NodeEndpoint> learn(BaseUrl url) {
        return connector.provesToBeOurs(url) ? Optional.of(endpoint(url, false)) : Optional.empty();
    }

    private NodeEndpoint endpoint(BaseUrl url, boolean healthy) {
        Addresses addresses = new Addresses(url.host());
        ConnectionPool.Size share =
                new ConnectionPool.Size(() -> shareOf(settings.minConnections), () -> shareOf(settings.maxConnections));
        return new NodeEndpoint(
                url,
                addresses,
                eachLoop.stream()
                        .map(loop -> new ConnectionPool(url, addresses, loop, connector, share))
                        .toList(),
                new ConnectionPool(url, addresses, eachLoop.get(0), connector, ConnectionPool.Size.UP_TO_ONE),
                settings.stallTimeout,
                this::scheduleUnlessClosed,
                healthy);
    }

    private int shareOf(int connections) {
        return Math.floorDiv(connections - 1, steering.all().size() * settings.threads) + 1;
    }

    public int size() {
        return steering.all().size();
    }

    /** Whether most of the given nodes take no connections. Those that were learned may merely be out of this network's reach. */
    public boolean areMostDown() {
        List<NodeEndpoint> given = steering.given();
        return 2 * given.stream().filter(NodeEndpoint::isDown).count() > given.size();
    }

    public Routes routes() {
        return steering.routes();
    }

    /**
     * The future fails with an {@link java.io.IOException} if the node gives no answer. From {@link #close} on it may
     * never complete, and this and {@link #schedule} throw {@link java.util.concurrent.RejectedExecutionException}.
     *
     * @param patience bounds all of it, while the request's own timeout starts only once it has a connection
     */
    public CompletableFuture<Response> send(ApiRequest request, Way way, Duration patience) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        begin(request, way, patience, answer);
        overLink(request, answer, () -> {
            NodeEndpoint node = steering.choose(way);
            Callbacks.whenDone(answer, (response, failure) -> {
                if (way.kind() == Way.Kind.GIVEN_NODE && response != null && response.isUnavailable()) {
                    node.awaitCheck();
                }
            });
            carry(request, node, answer);
        });
        return answer;
    }

    /** The same for a short read that all nodes answer alike. If it is late, it is also sent by another way. */
    public CompletableFuture<Response> sendHedged(ApiRequest read, Way way, Duration patience) {
        if (!routes().areKnown()) {
            return send(read, way, patience);
        }
        Race race = new Race();
        begin(read, way, patience, race.first);
        NodeEndpoint node = steering.chooseForDashboard(way);
        hedges.watch(read, node, race);
        carry(read, node, race.first);
        return race.answer();
    }

    /** The same for a batch, which waits while its node is at its capacity. */
    public Race sendBatch(ApiRequest request, Way way, Cargo cargo, Duration patience) {
        Race race = new Race();
        CompletableFuture<Response> answer = race.first;
        begin(request, way, patience, answer);
        if (!routes().areKnown()) {
            overLink(request, answer, () -> carry(request, steering.choose(way), answer));
            return race;
        }
        NodeEndpoint destination = steering.destination(way);
        Runnable leave = () -> {
            NodeEndpoint node = steering.wayTo(destination);
            if (cargo == Cargo.HEDGED_CLICKS) {
                hedges.watch(request, node, race);
            }
            carry(request, node, answer);
        };
        destination.windowFor(cargo, way).add(request.body().length, answer, () -> overLink(request, answer, leave));
        return race;
    }

    private void begin(ApiRequest request, Way way, Duration patience, CompletableFuture<Response> answer) {
        giveUpAfter(patience, request, answer);
        if (way.kind() != Way.Kind.GIVEN_NODE) {
            steerableRequests.increment();
        }
    }

    private void giveUpAfter(Duration patience, ApiRequest request, CompletableFuture<Response> answer) {
        if (loops.isShuttingDown()) {
            throw new RejectedExecutionException("the client is closed");
        }
        Deadline deadline = new Deadline(System.nanoTime() + patience.toNanos(), () -> {
            // A read goes on while bytes come, since its answer may be long. Its connection times its silence.
            if (!request.isRead()
                    || steering.all().stream().noneMatch(node -> node.wasHeardWithin(request.timeout()))) {
                answer.completeExceptionally(new NoAnswerException("no node answered in time"));
            }
        });
        deadlines.add(deadline);
        Callbacks.whenDone(answer, (value, failure) -> deadlines.remove(deadline));
    }

    private void giveUpWhatIsDue() {
        long nowNs = System.nanoTime();
        deadlines.stream().filter(deadline -> nowNs - deadline.atNs >= 0).forEach(deadline -> deadline.end.run());
    }

    private void overLink(ApiRequest request, CompletableFuture<Response> answer, Runnable leave) {
        if (request.body().length == 0) {
            leave.run();
        } else {
            link.add(request.body().length, answer, leave);
        }
    }

    private void carry(ApiRequest request, NodeEndpoint node, CompletableFuture<Response> answer) {
        Callbacks.whenDone(answer, (response, failure) -> {
            if (response == null || response.isUnavailable()) {
                steering.failed(node);
                routeWatch.troubled();
            }
        });
        unlessClosed(() -> node.send(request, answer));
    }

    public void schedule(Runnable task, Duration delay) {
        loops.schedule(task, delay.toNanos(), NANOSECONDS).addListener(Nodes::reportFailure);
    }

    private void scheduleUnlessClosed(Runnable task, long delayMs) {
        unlessClosed(() -> schedule(() -> unlessClosed(task), Duration.ofMillis(delayMs)));
    }

    private static void unlessClosed(Runnable step) {
        try {
            step.run();
        } catch (RejectedExecutionException closed) {
            // What was due still runs while the threads end, and the client settles what is left.
        }
    }

    private static void reportFailure(Future<?> task) {
        if (!task.isSuccess() && !task.isCancelled()) {
            Callbacks.report(task.cause());
        }
    }

    void watch() {
        unlessClosed(() -> {
            long requests = steerableRequests.sum();
            if (settings.routing) {
                routeWatch.watch(requests);
            }
            List<NodeEndpoint> nodes = steering.all();
            if (nodes.size() > 1 || nodes.get(0).hasSeveralAddresses()) {
                boolean anyIsSilent = nodes.stream().anyMatch(NodeEndpoint::isSilent);
                nodes.forEach(node -> node.watch(anyIsSilent, nodes));
                probe(nodes, requests);
            }
        });
    }

    /** Checks the nodes in turn, and each time also those that were late. */
    private void probe(List<NodeEndpoint> nodes, long requests) {
        long nowNs = System.nanoTime();
        if (routes().areKnown()
                && requests - requestsWhenProbed >= REQUESTS_PER_PROBE
                && nowNs - probedNs >= PROBE_INTERVAL_NS) {
            probedNs = nowNs;
            requestsWhenProbed = requests;
            NodeEndpoint next = nodes.get(Math.floorMod(probes++, nodes.size()));
            nodes.stream()
                    .filter(node -> node.healthy() && (node.equals(next) || node.wasLate()))
                    .forEach(node -> node.check(nodes));
        }
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1_000, MILLISECONDS).awaitUninterruptibly();
    }
}
