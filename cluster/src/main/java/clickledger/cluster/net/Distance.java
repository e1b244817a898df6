package clickledger.cluster.net;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** How far away the farthest node is, by the quickest of its last round trips, so that a pause doesn't count. For any thread. */
final class Distance {
    /** The usual waits are made for round trips up to this. */
    private static final long NEAR_MS = 200;

    private static final int SAMPLES = 8;

    private final long timeoutMs;
    private final Map<Integer, ArrayDeque<Long>> roundTripsMs = new HashMap<>();
    private volatile long allowanceMs;

    /** @param timeoutMs after which a call fails. An answer can seem later only if this process was paused. */
    Distance(long timeoutMs) {
        this.timeoutMs = timeoutMs;
    }

    synchronized void answered(int node, long roundTripMs) {
        if (roundTripMs > timeoutMs) {
            return;
        }
        ArrayDeque<Long> last = roundTripsMs.computeIfAbsent(node, _ -> new ArrayDeque<>());
        last.add(roundTripMs);
        if (last.size() > SAMPLES) {
            last.removeFirst();
        }
        update();
    }

    synchronized void failed(int node) {
        roundTripsMs.remove(node);
        update();
    }

    long allowanceMs() {
        return allowanceMs;
    }

    private void update() {
        long farthestMs = roundTripsMs.values().stream()
                .filter(last -> last.size() == SAMPLES)
                .mapToLong(Collections::min)
                .max()
                .orElse(0);
        allowanceMs = 2 * Math.max(0, farthestMs - NEAR_MS);
    }
}
