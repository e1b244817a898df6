package clickledger.client.http;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bytes under way to one node at what it takes, so that a backlog waits here, in order. A node must read all that it refuses,
 * and would otherwise spend much of its time on that. There is no limit until the first refusal.
 */
final class NodeWindow extends Window {
    private static final double KEPT_AFTER_A_REFUSAL = 0.8;

    /** So it grows by this part in a round trip. */
    private static final int GROWTH_DIVISOR = 12;

    private static final long FIRST_PAUSE_MS = 20;
    private static final long LONGEST_PAUSE_MS = 1_000;

    private final Predicate<Response> isRefusal;
    private final ObjLongConsumer<Runnable> scheduleInMs;
    private long limitBytes = Long.MAX_VALUE / 2;
    private long cuts;
    private long pauseMs = FIRST_PAUSE_MS;
    private boolean paused;

    NodeWindow(Predicate<Response> isRefusal, ObjLongConsumer<Runnable> scheduleInMs) {
        this.isRefusal = isRefusal;
        this.scheduleInMs = scheduleInMs;
    }

    @Override
    boolean fits(int bytes) {
        return !paused && underWayBytes() <= limitBytes;
    }

    @Override
    Consumer<@Nullable Response> leaves(int bytes) {
        long cutsBefore = cuts;
        return response -> {
            if (response != null && isRefusal.test(response)) {
                refused(cutsBefore);
            } else if (response != null) {
                limitBytes += bytes / GROWTH_DIVISOR + 1;
                pauseMs = FIRST_PAUSE_MS;
            }
        };
    }

    private void refused(long cutsBefore) {
        // What is still under way may yet be taken. A burst's further refusals show only that less of it was.
        limitBytes = Math.min(limitBytes, underWayBytes());
        if (cutsBefore == cuts) {
            cuts++;
            limitBytes = (long) (limitBytes * KEPT_AFTER_A_REFUSAL);
        }
        if (underWayBytes() == 0) {
            paused = true;
            scheduleInMs.accept(this::resume, ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1));
            pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
        }
    }

    private void resume() {
        synchronized (this) {
            paused = false;
        }
        sendWhatFits();
    }
}
