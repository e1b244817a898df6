package clickledger.server.admin.auth;

import clickledger.core.replica.Done;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets callers share one read that begins after each of them has asked. Anybody can send a false token, so the rate is bounded. */
final class SharedRead {
    private static final long GATHER_MS = 50;

    private final TokenCache.Worker worker;
    private final Supplier<CompletableFuture<Done>> read;

    /** The one that has yet to begin. Guarded by this. */
    private @Nullable CompletableFuture<Done> next;

    SharedRead(TokenCache.Worker worker, Supplier<CompletableFuture<Done>> read) {
        this.worker = worker;
        this.read = read;
    }

    synchronized CompletableFuture<Done> next() {
        if (next == null) {
            CompletableFuture<Done> due = new CompletableFuture<>();
            next = due.thenCompose(_ -> begin());
            worker.schedule(GATHER_MS, () -> due.complete(Done.DONE));
        }
        return next;
    }

    private CompletableFuture<Done> begin() {
        synchronized (this) {
            next = null;
        }
        return read.get();
    }
}
