package clickledger.storage.disk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The process's calls to a cold disk, which may be a share that hangs. Nothing ends such a call, so a thread that others need
 * leaves it to another, and waits only briefly. Safe for any thread.
 */
public final class ColdCalls {
    /** Less than a read may wait for its turn, so that those queued behind a hung one are still answered. */
    private static final long PATIENCE_MS = 2000;

    private static final long HANGING_MS = 10_000;

    /** With so many calls overdue, the disk hangs and not one file, and a further call would only hold one more thread. */
    private static final int MAX_OVERDUE = 4;

    private static final ScopedValue<Boolean> IMPATIENT = ScopedValue.newInstance();
    private static final Set<Started> RUNNING = ConcurrentHashMap.newKeySet();
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("cold-", 0).daemon().factory());

    /** It may still run after its caller has given up, so it must write to nothing of the caller's. */
    public interface Call<T> {
        T call() throws IOException;
    }

    /** It says nothing about the stored bytes. */
    public static final class NoAnswerException extends IOException {
        public NoAnswerException() {
            super("the cold disk doesn't answer");
        }
    }

    private static final class Started {
        final long atNanos = System.nanoTime();
    }

    private ColdCalls() {}

    /** Within this work, a call that takes long fails with {@link NoAnswerException}. Elsewhere it is awaited. */
    public static <T> T impatiently(Call<T> work) throws IOException {
        return ScopedValue.where(IMPATIENT, true).call(work::call);
    }

    /** Likewise. */
    public static void runImpatiently(Runnable work) {
        ScopedValue.where(IMPATIENT, true).run(work);
    }

    /** Whether this thread is within such work. */
    public static boolean isImpatient() {
        return IMPATIENT.isBound();
    }

    public static <T> T call(Call<T> call) throws IOException {
        if (!IMPATIENT.isBound()) {
            return watched(call);
        }
        if (runningFor(PATIENCE_MS) >= MAX_OVERDUE) {
            throw new NoAnswerException();
        }
        try {
            return THREADS.submit(() -> watched(call)).get(PATIENCE_MS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            throw new NoAnswerException();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }

    /** Awaits the work in any case, and counts it toward {@link #isHanging}. */
    public static <T> T watch(Supplier<T> work) {
        try {
            return watched(work::get);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether a call has not returned for so long that an operator should know. */
    public static boolean isHanging() {
        return runningFor(HANGING_MS) > 0;
    }

    /** For work whose end nobody needs, such as closing a file, which waits for its readers. */
    static void later(Runnable work) {
        THREADS.execute(work);
    }

    private static <T> T watched(Call<T> call) throws IOException {
        Started started = new Started();
        RUNNING.add(started);
        try {
            return call.call();
        } finally {
            RUNNING.remove(started);
        }
    }

    private static long runningFor(long ms) {
        long beforeNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ms);
        return RUNNING.stream()
                .filter(started -> started.atNanos - beforeNanos <= 0)
                .count();
    }
}
