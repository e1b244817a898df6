package clickledger.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Sends each request to the next healthy node. Repeating a failed request is up to the caller. */
public final class Nodes implements AutoCloseable {
    private static final long WATCH_INTERVAL_MS = 50;

    private final EventLoopGroup loops;
    private final List<NodeEndpoint> nodes;
    private final AtomicInteger turns =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    /** Connections are counted over all nodes. */
    public record Limits(int threads, int minConnections, int maxConnections, Duration stallTimeout) {}

    public Nodes(List<BaseUrl> urls, Connector connector, Limits limits) {
        loops = new MultiThreadIoEventLoopGroup(
                limits.threads, new DefaultThreadFactory("clickledger-client", true), NioIoHandler.newFactory());
        List<EventLoop> each =
                Stream.generate(loops::next).limit(limits.threads).toList();
        int pools = urls.size() * limits.threads;
        int min = Math.ceilDiv(limits.minConnections, pools);
        int max = Math.ceilDiv(limits.maxConnections, pools);
        nodes = urls.stream()
                .map(url -> {
                    Addresses addresses = new Addresses(url.host());
                    return new NodeEndpoint(
                            each.stream()
                                    .map(loop -> new ConnectionPool(url, addresses, loop, connector, min, max))
                                    .toList(),
                            new ConnectionPool(url, addresses, each.getFirst(), connector, 0, 1),
                            limits.stallTimeout);
                })
                .toList();
        if (nodes.size() > 1) {
            each.getFirst()
                    .scheduleWithFixedDelay(this::watch, WATCH_INTERVAL_MS, WATCH_INTERVAL_MS, MILLISECONDS)
                    .addListener(Nodes::reportFailure);
        }
    }

    public int size() {
        return nodes.size();
    }

    /**
     * The future fails with an {@link java.io.IOException} if the node gives no answer. From {@link #close} on it may
     * never complete, and this and {@link #schedule} throw {@link java.util.concurrent.RejectedExecutionException}.
     */
    public CompletableFuture<Response> send(ApiRequest request) {
        int turn = 0;
        // After one round with no healthy node, the next is tried anyway.
        for (int skipped = 0; skipped <= nodes.size(); skipped++) {
            turn = turns.getAndIncrement() & Integer.MAX_VALUE;
            if (nodes.get(turn % nodes.size()).healthy()) {
                break;
            }
        }
        return nodes.get(turn % nodes.size()).send(request, turn / nodes.size());
    }

    public void schedule(Runnable task, long delayMs) {
        loops.schedule(task, delayMs, MILLISECONDS).addListener(Nodes::reportFailure);
    }

    private static void reportFailure(Future<?> task) {
        if (!task.isSuccess() && !task.isCancelled()) {
            Callbacks.report(task.cause());
        }
    }

    private void watch() {
        for (NodeEndpoint node : nodes) {
            node.watch(() -> nodes.stream().anyMatch(NodeEndpoint::healthy));
        }
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1_000, MILLISECONDS).awaitUninterruptibly();
    }
}
