package clickledger.core.mending;

import clickledger.core.replica.Done;
import clickledger.core.replica.Loop;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a check's long work in small steps, each of which ends on the loop. */
record CheckSteps(Loop loop) {
    /** On the threads of queries, which give way to clicks. */
    <T> CompletableFuture<T> read(Callable<T> work) {
        return loop.query(work).whenCompleteAsync((_, _) -> {}, loop);
    }

    /** Repeats the step for as long as it gives true. */
    CompletableFuture<Done> repeat(Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Done> done = new CompletableFuture<>();
        repeat(step, done);
        return done;
    }

    <T> CompletableFuture<Done> inTurn(List<T> items, Function<T, CompletableFuture<?>> step) {
        Iterator<T> rest = items.iterator();
        return repeat(() -> rest.hasNext()
                ? step.apply(rest.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
    }

    /** A chain of futures would keep every step until the last, and overflow the stack with those that end at once. */
    private void repeat(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Done> done) {
        loop.whenDone(
                CompletableFuture.completedFuture(Done.DONE).thenComposeAsync(_ -> step.get(), loop),
                (again, failure) -> {
                    if (failure != null) {
                        done.completeExceptionally(failure);
                    } else if (again) {
                        repeat(step, done);
                    } else {
                        done.complete(Done.DONE);
                    }
                });
    }
}
