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
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Sends each request to the next healthy node. Repeating a failed request is up to the caller. */
public final class Nodes implements AutoCloseable {
    private static final long WATCH_INTERVAL_MS = 50;

    private final EventLoopGroup loops;
    private final List<NodeEndpoint> nodes;
    private final SendWindow window = new SendWindow(System::nanoTime);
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
        int min = Math.floorDiv(limits.minConnections - 1, pools) + 1;
        int max = Math.floorDiv(limits.maxConnections - 1, pools) + 1;
        nodes = urls.stream()
                .map(url -> {
                    Addresses addresses = new Addresses(url.host());
                    return new NodeEndpoint(
                            addresses,
                            each.stream()
                                    .map(loop -> new ConnectionPool(url, addresses, loop, connector, min, max))
                                    .toList(),
                            new ConnectionPool(url, addresses, each.get(0), connector, 0, 1),
                            limits.stallTimeout);
                })
                .toList();
        each.get(0)
                .scheduleWithFixedDelay(this::watch, WATCH_INTERVAL_MS, WATCH_INTERVAL_MS, MILLISECONDS)
                .addListener(Nodes::reportFailure);
    }

    public int size() {
        return nodes.size();
    }

    /**
     * The future fails with an {@link java.io.IOException} if the node gives no answer. From {@link #close} on it may
     * never complete, and this and {@link #schedule} throw {@link java.util.concurrent.RejectedExecutionException}.
     *
     * @param patience bounds all of it, while the request's own timeout starts only once it has a connection
     */
    public CompletableFuture<Response> send(ApiRequest request, Duration patience) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        giveUpAfter(patience, request, answer);
        if (request.body().length == 0) {
            route(request, answer);
        } else {
            window.add(request.body().length, answer, () -> route(request, answer));
        }
        return answer;
    }

    /** A read goes on while bytes come, since its answer may be long. Its connection times its silence. */
    private void giveUpAfter(Duration patience, ApiRequest request, CompletableFuture<Response> answer) {
        Runnable end = () -> {
            if (request.isRead() && nodes.stream().anyMatch(node -> node.wasHeardWithin(request.timeout()))) {
                giveUpAfter(request.timeout(), request, answer);
            } else {
                answer.completeExceptionally(new NoAnswerException("no node answered in time"));
            }
        };
        Future<?> timer = loops.schedule(end, patience.toMillis(), MILLISECONDS);
        Callbacks.whenDone(answer, (value, failure) -> timer.cancel(false));
    }

    private void route(ApiRequest request, CompletableFuture<Response> answer) {
        int turn = 0;
        // After one round with no healthy node, the next is tried anyway.
        for (int skipped = 0; skipped <= nodes.size(); skipped++) {
            turn = turns.getAndIncrement() & Integer.MAX_VALUE;
            if (nodes.get(turn % nodes.size()).healthy()) {
                break;
            }
        }
        try {
            nodes.get(turn % nodes.size()).send(request, turn / nodes.size(), answer);
        } catch (RejectedExecutionException closed) {
            // It has waited in the window, and the client settles what is left.
        }
    }

    public void schedule(Runnable task, long delayMs) {
        loops.schedule(task, delayMs, MILLISECONDS).addListener(Nodes::reportFailure);
    }

    private static void reportFailure(Future<?> task) {
        if (!task.isSuccess() && !task.isCancelled()) {
            Callbacks.report(task.cause());
        }
    }

    void watch() {
        if (nodes.size() > 1 || nodes.get(0).hasSeveralAddresses()) {
            boolean anyIsSilent = nodes.stream().anyMatch(NodeEndpoint::isSilent);
            try {
                nodes.forEach(node -> node.watch(anyIsSilent, nodes));
            } catch (RejectedExecutionException closed) {
                // A round that was due still runs while the threads end, and nothing is left to watch.
            }
        }
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1_000, MILLISECONDS).awaitUninterruptibly();
    }
}
