package clickledger.cluster.net;

import java.util.Map;
import java.util.Optional;

/**
 * The nodes that are up, and should get no lead, no client and no duty that others wait for, while another node can take it.
 * They go on voting and storing entries. This is a hint, on which nodes may disagree for a moment. Safe for any thread, and
 * cheap to ask.
 */
public final class AvoidedNodes {
    private volatile Map<Integer, Why> avoided = Map.of();

    public enum Kind {
        SLOW,
        DRAINING,
        STOPPING
    }

    /** The detail is a clause for an operator, such as "its disk takes 80 ms". */
    public record Why(Kind kind, String detail) {}

    public boolean contains(int node) {
        return avoided.containsKey(node);
    }

    public Optional<Why> why(int node) {
        return Optional.ofNullable(avoided.get(node));
    }

    public void set(Map<Integer, Why> now) {
        avoided = Map.copyOf(now);
    }
}
