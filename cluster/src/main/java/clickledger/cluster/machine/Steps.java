package clickledger.cluster.machine;

import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Loops over steps that finish later, in constant stack and memory. */
public final class Steps {
    private Steps() {}

    /** Takes one step after another while {@code more} holds, and ends at the first failure. */
    public static CompletableFuture<Done> repeat(BooleanSupplier more, Supplier<CompletableFuture<?>> step) {
        CompletableFuture<Done> all = new CompletableFuture<>();
        goOn(more, step, all);
        return all;
    }

    /** Takes items off the queue until it is empty. A step may add more. */
    public static <T> CompletableFuture<Done> drain(Deque<T> queue, Function<T, CompletableFuture<?>> step) {
        return repeat(() -> !queue.isEmpty(), () -> step.apply(queue.removeFirst()));
    }

    /** The same, with so many steps under way at once. After a failure it starts no more, and ends once the others have. */
    public static <T> CompletableFuture<Done> drain(
            Deque<T> queue, int atOnce, Function<T, CompletableFuture<?>> step) {
        List<CompletableFuture<Done>> lanes = new ArrayList<>();
        BooleanSupplier more =
                () -> !queue.isEmpty() && lanes.stream().noneMatch(CompletableFuture::isCompletedExceptionally);
        while (lanes.size() < atOnce) {
            lanes.add(repeat(more, () -> step.apply(queue.removeFirst())));
        }
        return Futures.each(lanes, lane -> lane).thenApply(_ -> Done.DONE);
    }

    /** Runs {@code last} once the work has ended either way, and then gives the work's outcome. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next stage unwraps the nested future.
    public static <T> CompletableFuture<T> andFinally(CompletableFuture<T> work, Supplier<CompletableFuture<?>> last) {
        return work.handle((_, _) -> last.get()).thenCompose(ending -> ending).thenCompose(_ -> work);
    }

    public static CompletableFuture<Done> done() {
        return CompletableFuture.completedFuture(Done.DONE);
    }

    private static void goOn(BooleanSupplier more, Supplier<CompletableFuture<?>> step, CompletableFuture<Done> all) {
        try {
            while (more.getAsBoolean()) {
                CompletableFuture<?> next = step.get();
                if (!next.isDone() || next.isCompletedExceptionally()) {
                    Futures.whenDone(next, (_, failure) -> {
                        if (failure == null) {
                            goOn(more, step, all);
                        } else {
                            all.completeExceptionally(failure);
                        }
                    });
                    return;
                }
            }
            all.complete(Done.DONE);
        } catch (Throwable e) {
            all.completeExceptionally(e);
        }
    }
}
