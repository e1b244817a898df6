package clickledger.faults.clients;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.awaitility.Awaitility;

/** Waiting for recovery. The limit is far above what any step needs, since the fault tests assert no speed. */
public final class RecoveryWait {
    private static final Duration LIMIT = Duration.ofMinutes(3);

    private RecoveryWait() {}

    /** A call that fails for want of an answer counts as "not yet". */
    public static void until(String what, Callable<Boolean> condition) {
        Awaitility.await(what)
                .atMost(LIMIT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(100))
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(condition);
    }

    public static <T> T answer(String what, Callable<T> call) {
        AtomicReference<T> answer = new AtomicReference<>();
        until(what, () -> {
            answer.set(call.call());
            return true;
        });
        return answer.get();
    }

    /** Lets time pass: to pace a client, or to keep a fault in force. */
    public static void hold(long durationMs) {
        try {
            Thread.sleep(durationMs);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
