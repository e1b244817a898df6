package clickledger.core.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What {@link CompletableFuture} lacks. */
public final class Futures {
    private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

    private Futures() {}

    /**
     * Ends a chain of futures with a callback that deals with either outcome. What the callback itself throws is logged; in
     * a future that nobody reads it would be lost. A replica uses {@link Loop#whenDone}.
     */
    public static <T> void whenDone(CompletableFuture<T> work, BiConsumer<? super T, ? super Throwable> callback) {
        whenDone(work, callback, bug -> LOG.error("a callback failed", bug));
    }

    /** Ends a chain that should never fail. */
    public static void orLog(CompletableFuture<?> work) {
        whenDone(work, (_, failure) -> {
            if (failure != null) {
                LOG.error("work that nobody waits for failed", Refusal.unwrap(failure));
            }
        });
    }

    /** Ends a chain that may be refused, since it is tried again or is only a hint. Any other failure is logged. */
    public static void mayBeRefused(CompletableFuture<?> work) {
        orLog(work.exceptionally(failure -> {
            if (Refusal.unwrap(failure) instanceof Refusal) {
                return null;
            }
            throw new CompletionException(Refusal.unwrap(failure));
        }));
    }

    static <T> void whenDone(
            CompletableFuture<T> work, BiConsumer<? super T, ? super Throwable> callback, Consumer<Throwable> onBug) {
        // whenComplete would wrap each failure for its result, which costs a stack trace.
        var _ = work.handle((value, failure) -> {
            try {
                callback.accept(value, failure);
            } catch (RuntimeException | Error bug) {
                onBug.accept(bug);
            }
            return null;
        });
    }

    /** Starts a step for each item at once, and waits for all. The results come in the items' order. */
    public static <I, R> CompletableFuture<List<R>> each(List<I> items, Function<I, CompletableFuture<R>> step) {
        List<CompletableFuture<R>> started = items.stream().map(step).toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture[]::new))
                .thenApply(_ -> started.stream().map(CompletableFuture::join).toList());
    }
}
