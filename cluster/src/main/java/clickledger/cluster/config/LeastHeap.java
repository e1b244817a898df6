package clickledger.cluster.config;

import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * The heap below which a few requests of the largest size end a node. It is measured, and is no size to plan with:
 * see journal/bugs/replicas/2027-01-09-a27-too-small-a-heap-starts.md.
 */
public final class LeastHeap {
    private static final long NODE_MB = 120;
    private static final long CLICK_REPLICA_MB = 8;

    /** From there on, the shares of further replicas shrink instead. */
    private static final long MOST_MB = 256;

    private LeastHeap() {}

    /** That heap, or the least if it is too small. The replicas are counted only if that matters. */
    public static long raise(long heapBytes, IntSupplier clickReplicas) {
        return heapBytes >= MOST_MB << 20 ? heapBytes : Math.max(heapBytes, leastMb(clickReplicas.getAsInt()) << 20);
    }

    private static long leastMb(int clickReplicas) {
        return Math.min(MOST_MB, NODE_MB + CLICK_REPLICA_MB * clickReplicas);
    }

    /** What is wrong with a node's heap, if anything. */
    public static Optional<String> problem(long heapBytes, int clickReplicas) {
        long leastMb = leastMb(clickReplicas);
        return heapBytes >= leastMb << 20
                ? Optional.empty()
                : Optional.of(
                        "setting " + Setting.MEMORY_HEAP.name() + " is " + (heapBytes >> 20) + "m, but a node with "
                                + clickReplicas + " of the click shards' replicas needs " + leastMb
                                + "m at least, or large requests end it");
    }
}
