package clickledger.cluster.time;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The other nodes' clocks, each carried forward on our monotonic clock from its last reading. So a step of our own wall
 * clock shows at the very next stamp, not at the next heartbeat.
 */
final class PeerClocks {
    private static final long MAX_ROUND_TRIP_MS = 2000;
    private static final long READING_LASTS_MS = 15_000;

    private final SortedMap<Integer, Heard> latest = new TreeMap<>();

    /** The reading was taken between these two moments. */
    private record Heard(ClockReading reading, long sentMs, long receivedMs) {
        boolean isFresh(long elapsedMs) {
            return elapsedMs - sentMs <= READING_LASTS_MS;
        }

        long wallMs(long elapsedMs) {
            return reading.wallMs() + elapsedMs - (sentMs + receivedMs) / 2;
        }
    }

    void note(int node, ClockReading reading, long sentMs, long receivedMs) {
        Heard known = latest.get(node);
        if (receivedMs - sentMs <= MAX_ROUND_TRIP_MS && (known == null || known.sentMs() <= sentMs)) {
            latest.put(node, new Heard(reading, sentMs, receivedMs));
        }
    }

    /** Null unless the node was heard lately. */
    @Nullable
    Long wallMs(int node, long elapsedMs) {
        Heard heard = latest.get(node);
        return heard != null && heard.isFresh(elapsedMs) ? heard.wallMs(elapsedMs) : null;
    }

    /** Null unless the node was heard lately. */
    @Nullable
    ClockReading lastOf(int node, long elapsedMs) {
        Heard heard = latest.get(node);
        return heard != null && heard.isFresh(elapsedMs) ? heard.reading() : null;
    }

    List<Integer> withWallNear(long wallMs, long toleranceMs, long elapsedMs) {
        List<Integer> nodes = new ArrayList<>();
        latest.forEach((node, heard) -> {
            if (heard.isFresh(elapsedMs) && Math.abs(heard.wallMs(elapsedMs) - wallMs) <= toleranceMs) {
                nodes.add(node);
            }
        });
        return nodes;
    }

    /**
     * What the nodes that were heard lately would say now. Of the cluster times that a round trip leaves possible, each
     * gets the nearest to our own. With a guess, two nodes could each see the other ahead, and chase it for ever.
     */
    List<ClockReading> now(long elapsedMs, long ownTimeMs) {
        latest.values().removeIf(heard -> !heard.isFresh(elapsedMs));
        List<ClockReading> readings = new ArrayList<>();
        latest.values().forEach(heard -> {
            long saidMs = heard.reading().timeMs();
            long timeMs =
                    Math.clamp(ownTimeMs, saidMs + elapsedMs - heard.receivedMs(), saidMs + elapsedMs - heard.sentMs());
            readings.add(heard.reading().movedTo(heard.wallMs(elapsedMs), timeMs));
        });
        return readings;
    }
}
