package clickledger.cluster.machine;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The pools of one node, so that it knows when its last thread has ended. A part can't wait for its own, since a disk or bucket that hangs
 * would keep the other parts from stopping. Safe for any thread.
 */
public final class NodeThreads {
    private static final ScopedValue<NodeThreads> STARTING = ScopedValue.newInstance();

    private record Pool(String owner, ExecutorService threads) {}

    private final List<Pool> pools = new CopyOnWriteArrayList<>();

    /** The start of a node's parts. */
    public interface Start {
        void run() throws IOException;
    }

    /** Gives the pool to the node that the calling thread is starting, if there is one. So call it in a constructor, not later. */
    public static <P extends ExecutorService> P own(P pool) {
        if (STARTING.isBound()) {
            Class<?> owner = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                    .getCallerClass();
            STARTING.get().pools.add(new Pool(owner.getSimpleName(), pool));
        }
        return pool;
    }

    /** A pool that gives each task a new thread of that name. */
    public static ExecutorService perTask(String name) {
        return Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    /** Takes all pools that are given to {@link #own} meanwhile. */
    public void during(Start start) throws IOException {
        ScopedValue.where(STARTING, this).call(() -> {
            start.run();
            return this;
        });
    }

    /** Interrupts the pools that their parts have not shut down, and completes when all have ended. */
    public CompletableFuture<Void> end() {
        return CompletableFuture.runAsync(
                () -> {
                    pools.stream()
                            .map(Pool::threads)
                            .filter(pool -> !pool.isShutdown())
                            .forEach(ExecutorService::shutdownNow);
                    pools.forEach(pool -> pool.threads().close());
                },
                perTask("node-end"));
    }

    /** The classes whose pools have yet to end. */
    public List<String> busy() {
        return pools.stream()
                .filter(pool -> !pool.threads().isTerminated())
                .map(Pool::owner)
                .distinct()
                .toList();
    }
}
