package clickledger.client;

import clickledger.client.http.Response;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The pauses between the tries of one request: random, so that clients don't return in step, and growing. */
final class Backoff {
    private static final long FIRST_MS = 20;
    private static final long LONGEST_MS = 500;

    private final long deadlineNs;
    private long limitMs = FIRST_MS;

    Backoff(Duration timeout) {
        deadlineNs = System.nanoTime() + timeout.toNanos();
    }

    boolean expired() {
        return System.nanoTime() - deadlineNs >= 0;
    }

    /** An election is over sooner than {@code Retry-After} can say, so only an overloaded node's is obeyed. */
    long nextPauseMs(@Nullable Response response) {
        long pauseMs = ThreadLocalRandom.current().nextLong(limitMs / 2, limitMs + 1);
        limitMs = Math.min(2 * limitMs, LONGEST_MS);
        if (response != null && response.isOverloaded()) {
            pauseMs += response.retryAfterMs();
        }
        return Math.max(0, Math.min((deadlineNs - System.nanoTime()) / 1_000_000, pauseMs));
    }
}
