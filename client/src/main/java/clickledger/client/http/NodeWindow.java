package clickledger.client.http;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bytes under way to one node at what it takes, so that a backlog waits here, in order. A node must read all that it refuses,
 * and would otherwise spend much of its time on that. There is no limit until the first refusal.
 *
 * <p>What is still on the wire costs the node nothing, so the limit never falls below the recent rate times the round trip.
 */
final class NodeWindow extends Window {
    private static final double KEPT_AFTER_A_REFUSAL = 0.8;

    /** By what part it grows in a round trip. That rises with the time since a refusal, until it doubles. */
    private static final double FIRST_GROWTH = 1.0 / 12;

    private static final double GROWTH_PER_NS = 0.4 / 1e9;

    /** In so many round trips, a rate that is no longer reached counts half. */
    private static final int RATE_HALF_LIFE = 8;

    private static final long ROUND_TRIP_KEPT_NS = 10_000_000_000L;

    private static final long FIRST_PAUSE_MS = 20;
    private static final long LONGEST_PAUSE_MS = 1_000;

    private final Predicate<Response> isRefusal;
    private final ObjLongConsumer<Runnable> scheduleInMs;
    private final LongSupplier clockNs;
    private long limitBytes = Long.MAX_VALUE / 2;
    private long cuts;
    private long pauseMs = FIRST_PAUSE_MS;
    private boolean paused;
    private long refusedAtNs;
    private long takenBytes;
    private double bestBytesPerNs;
    private long bestAtNs;

    /** The quickest answer lately. A refusal waits for no shard, so it shows the distance alone. */
    private long roundTripNs = Long.MAX_VALUE;

    private long roundTripAtNs;

    NodeWindow(Predicate<Response> isRefusal, ObjLongConsumer<Runnable> scheduleInMs) {
        this(isRefusal, scheduleInMs, System::nanoTime);
    }

    NodeWindow(Predicate<Response> isRefusal, ObjLongConsumer<Runnable> scheduleInMs, LongSupplier clockNs) {
        this.clockNs = clockNs;
        refusedAtNs = clockNs.getAsLong();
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
        long takenBefore = takenBytes;
        long sentNs = clockNs.getAsLong();
        return response -> {
            if (response == null) {
                return;
            }
            long nowNs = clockNs.getAsLong();
            long tookNs = Math.max(1, nowNs - sentNs);
            if (tookNs <= roundTripNs || nowNs - roundTripAtNs > ROUND_TRIP_KEPT_NS) {
                roundTripNs = tookNs;
                roundTripAtNs = nowNs;
            }
            if (isRefusal.test(response)) {
                refused(cutsBefore, nowNs);
            } else {
                takenBytes += bytes;
                taken(bytes, (double) (takenBytes - takenBefore) / tookNs, nowNs);
            }
        };
    }

    private void taken(int bytes, double bytesPerNs, long nowNs) {
        bestBytesPerNs = Math.max(bytesPerNs, recentBytesPerNs(nowNs));
        bestAtNs = nowNs;
        limitBytes += (long) (bytes * Math.min(1, FIRST_GROWTH + GROWTH_PER_NS * (nowNs - refusedAtNs))) + 1;
        pauseMs = FIRST_PAUSE_MS;
    }

    private double recentBytesPerNs(long nowNs) {
        return bestBytesPerNs * Math.pow(0.5, (double) Math.max(0, nowNs - bestAtNs) / roundTripNs / RATE_HALF_LIFE);
    }

    private void refused(long cutsBefore, long nowNs) {
        refusedAtNs = nowNs;
        // What is still under way may yet be taken. A burst's further refusals show only that less of it was.
        limitBytes = Math.min(limitBytes, underWayBytes());
        if (cutsBefore == cuts) {
            cuts++;
            limitBytes = (long) (limitBytes * KEPT_AFTER_A_REFUSAL);
        }
        limitBytes = Math.max(limitBytes, (long) (recentBytesPerNs(nowNs) * roundTripNs));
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
