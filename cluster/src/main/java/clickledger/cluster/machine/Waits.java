package clickledger.cluster.machine;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** For a thread that waits for a call. A node that has stopped drops its timers, so the call may never end. */
public final class Waits {
    private Waits() {}

    /** Like {@link CompletableFuture#join}, but an interrupt ends it with a {@link CancellationException}. */
    public static <T> T result(CompletableFuture<T> call) {
        try {
            return call.get();
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the thread was interrupted");
        }
    }
}
