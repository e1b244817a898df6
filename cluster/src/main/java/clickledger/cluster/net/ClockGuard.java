package clickledger.cluster.net;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Decides whether this node's wall clock may stamp. Each peer's clock is carried forward on the monotonic clock from
 * its last reading, so a jump of our own wall clock is noticed at the very next stamp, not the next heartbeat.
 */
final class ClockGuard {
    private static final long TOLERANCE_MS = 2000;
    private static final long MAX_ROUND_TRIP_MS = 2000;
    private static final long READING_LASTS_MS = 15_000;

    private final int self;
    private final InstantSource wallClock;
    private final LongSupplier elapsedMs;
    private final Map<Integer, Reading> readings = new ConcurrentHashMap<>();

    private record Reading(long wallMs, long atElapsedMs) {}

    ClockGuard(int self, InstantSource wallClock, LongSupplier elapsedMs) {
        this.self = self;
        this.wallClock = wallClock;
        this.elapsedMs = elapsedMs;
    }

    /** Notes the wall clock in the answer, just received, to a call that was sent at {@code sentElapsedMs}. */
    void heard(int node, long wallMs, long sentElapsedMs) {
        long roundTripMs = elapsedMs.getAsLong() - sentElapsedMs;
        if (roundTripMs <= MAX_ROUND_TRIP_MS) {
            readings.put(node, new Reading(wallMs, sentElapsedMs + roundTripMs / 2));
        }
    }

    OptionalLong trustedNowMs(List<Integer> voters) {
        long nowMs = wallClock.millis();
        long elapsed = elapsedMs.getAsLong();
        int agreeing = 0;
        for (int node : voters) {
            Reading reading = readings.get(node);
            if (node == self || (reading != null && agrees(reading, nowMs, elapsed))) {
                agreeing++;
            }
        }
        return agreeing > voters.size() / 2 ? OptionalLong.of(nowMs) : OptionalLong.empty();
    }

    private static boolean agrees(Reading reading, long nowMs, long elapsed) {
        long ageMs = elapsed - reading.atElapsedMs();
        return ageMs <= READING_LASTS_MS && Math.abs(reading.wallMs() + ageMs - nowMs) <= TOLERANCE_MS;
    }
}
