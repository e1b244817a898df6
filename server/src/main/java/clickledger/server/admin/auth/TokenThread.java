package clickledger.server.admin.auth;

import clickledger.cluster.machine.Elapsed;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A real node's thread for its token cache. */
final class TokenThread implements TokenCache.Worker {
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tokens").daemon().factory());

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
    public void close() {
        thread.shutdownNow();
        thread.close();
    }
}
