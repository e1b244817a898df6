package clickledger.cluster.net;

import static clickledger.cluster.net.RouteChoice.LOOK_MS;
import static clickledger.cluster.net.RouteChoice.isAnswered;

import clickledger.cluster.net.Wiring.Gauge;
import java.util.ArrayDeque;
import java.util.concurrent.Future;

/**
 * Asks whether a direct link could take its traffic back. An idle link hides that it is lossy or thin, so for some seconds it must carry
 * ballast, a little more than the detour carries each way, and build no queue. It has no thread or clock.
 */
final class LinkTrial {
    private static final long SHORTEST_MS = 3000;
    private static final long HURRIED_MS = 1000;
    private static final long LONGEST_MS = 8000;
    private static final long TIMEOUT_MS = 1500;

    /** For each look: 4 Mbit/s, twice what 1% of loss leaves of Cubic at 70 ms, and 170 Mbit/s. */
    private static final int LEAST_BYTES = 25 << 10;

    private static final int MOST_BYTES = 1 << 20;
    private static final double MARGIN = 1.25;

    /** A full detour carries less than is needed, and a short trial builds less of a queue. */
    private static final double HURRIED_MARGIN = 2.5;

    enum Outcome {
        OPEN,
        PASSED,
        SILENT,
        SLOW
    }

    private record Sent(long atMs, Future<?> ping) {}

    private final RouteChoice.Means means;
    private final long distanceMs;
    private final Future<?> handshake;
    private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();
    private final Gauge first;
    private long looks;
    private long loadedMs;

    LinkTrial(RouteChoice.Means means, Gauge detour, long distanceMs) {
        this.means = means;
        this.distanceMs = distanceMs;
        first = detour;
        handshake = means.pingAside(Wiring.DIRECT, 0, 0, TIMEOUT_MS + 2 * distanceMs);
    }

    /** @param hurried whether the detour has a queue itself */
    Outcome look(Gauge detour, boolean hurried) {
        looks++;
        if (!isAnswered(handshake)) {
            return handshake.isDone() ? Outcome.SILENT : Outcome.OPEN;
        }
        loadedMs += LOOK_MS;
        while (!unanswered.isEmpty() && unanswered.getFirst().ping().isDone()) {
            if (!isAnswered(unanswered.removeFirst().ping())) {
                return Outcome.SLOW;
            }
        }
        long waitMs =
                unanswered.isEmpty() ? 0 : loadedMs - unanswered.getFirst().atMs();
        if (loadedMs >= (hurried ? HURRIED_MS : SHORTEST_MS) && waitMs < RouteChoice.LATE_MS + distanceMs) {
            return Outcome.PASSED;
        }
        int sentBytes = ballast(detour.sentBytes() - first.sentBytes(), hurried);
        int answerBytes = ballast(detour.receivedBytes() - first.receivedBytes(), hurried);
        unanswered.add(
                new Sent(loadedMs, means.pingAside(Wiring.DIRECT, sentBytes, answerBytes, TIMEOUT_MS + distanceMs)));
        return loadedMs < LONGEST_MS ? Outcome.OPEN : Outcome.SLOW;
    }

    private int ballast(long carriedBytes, boolean hurried) {
        double margin = hurried ? HURRIED_MARGIN : MARGIN;
        return Math.clamp(Math.round(margin * (double) carriedBytes / (double) looks), LEAST_BYTES, MOST_BYTES);
    }
}
