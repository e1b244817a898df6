package clickledger.core.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What {@link CompletableFuture} lacks. */
public final class Futures {
    private Futures() {}

    /** Starts a step for each item at once, and waits for all. The results come in the items' order. */
    public static <I, R> CompletableFuture<List<R>> each(List<I> items, Function<I, CompletableFuture<R>> step) {
        List<CompletableFuture<R>> started = items.stream().map(step).toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture[]::new))
                .thenApply(_ -> started.stream().map(CompletableFuture::join).toList());
    }
}
