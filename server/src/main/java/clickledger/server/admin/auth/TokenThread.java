package clickledger.server.admin.auth;

import clickledger.cluster.machine.Elapsed;
import clickledger.cluster.machine.NodeThreads;
import clickledger.core.replica.Done;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A real node's threads for its token cache. */
final class TokenThread implements TokenCache.Worker {
    private static final long DISK_PATIENCE_S = 2;

    private final ScheduledExecutorService thread = NodeThreads.own(new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("tokens").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy()));
    private final ExecutorService disk = NodeThreads.own(Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("tokens-disk").daemon().factory()));

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        var _ = thread.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public long elapsedMs() {
        return Elapsed.nowMs();
    }

    @Override
    public CompletableFuture<Done> blocking(Runnable work) {
        return CompletableFuture.runAsync(work, disk)
                .whenCompleteAsync((_, _) -> {}, thread)
                .thenApply(_ -> Done.DONE);
    }

    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
        disk.shutdownNow();
        try {
            // A disk that hangs must not keep the node from stopping.
            var _ = disk.awaitTermination(DISK_PATIENCE_S, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
