package clickledger.client.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The end of a chain of futures. */
public final class Callbacks {
    private Callbacks() {}

    /** What the callback itself throws goes to its thread's handler. In a future that nobody reads it would be lost. */
    public static <T> void whenDone(CompletableFuture<T> work, BiConsumer<? super T, ? super Throwable> callback) {
        var unused = work.whenComplete((value, failure) -> {
            try {
                callback.accept(value, failure);
            } catch (RuntimeException | Error bug) {
                report(bug);
            }
        });
    }

    static void report(Throwable bug) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, bug);
    }
}
