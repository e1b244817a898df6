package clickledger.server.admin.auth;

import clickledger.cluster.machine.Elapsed;
import clickledger.core.replica.Done;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A real node's threads for its token cache. */
final class TokenThread implements TokenCache.Worker {
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tokens").daemon().factory());
    private final ExecutorService disk = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("tokens-disk").daemon().factory());

    @Override
    public void execute(Runnable task) {
        thread.execute(task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        if (!thread.isShutdown()) {
            var _ = thread.schedule(task, delayMs, TimeUnit.MILLISECONDS);
        }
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
        disk.close();
    }
}
