package clickledger.client;

import clickledger.client.http.Callbacks;
import clickledger.client.http.Nodes;
import clickledger.client.http.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Something that is sent again after pauses, until it is settled. Whatever goes wrong, its result completes. */
abstract class Retried<T> {
    /** How long past the timeout a try is awaited, be it on its way or still without a connection. */
    private static final Duration LAST_TRY = Duration.ofSeconds(5);

    final CompletableFuture<T> result = new CompletableFuture<>();
    final Nodes nodes;
    private final Backoff backoff;
    private final long endNs;

    Retried(Nodes nodes, Duration timeout) {
        this.nodes = nodes;
        this.backoff = new Backoff(timeout);
        this.endNs = System.nanoTime() + timeout.plus(LAST_TRY).toNanos();
    }

    abstract CompletableFuture<Response> nextTry(Duration patience);

    /** Takes a try's response or else its failure, and tells whether the result is complete. After the last, it is. */
    abstract boolean settle(@Nullable Response response, @Nullable Throwable failure, boolean lastTry);

    /** Whether the try that was settled last left nothing to repeat, so that the next is no retry. */
    boolean mayGoOnAtOnce() {
        return false;
    }

    /** Completes the result when no answer will come. */
    abstract void giveUp(String why);

    final void send() {
        guarded(() -> Callbacks.whenDone(
                nextTry(Duration.ofNanos(endNs - System.nanoTime())),
                (response, failure) -> guarded(() -> {
                    if (!settle(response, failure, backoff.expired())) {
                        nodes.schedule(
                                this::send, Duration.ofMillis(mayGoOnAtOnce() ? 0 : backoff.nextPauseMs(response)));
                    }
                })));
    }

    /** For when the client's threads have ended. */
    final void abandon() {
        if (!result.isDone()) {
            giveUp("the client was closed");
        }
    }

    private void guarded(Runnable step) {
        try {
            step.run();
        } catch (RejectedExecutionException closed) {
            abandon();
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }
}
