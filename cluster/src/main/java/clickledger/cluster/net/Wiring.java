package clickledger.cluster.net;

import clickledger.core.replica.Request;
import java.util.concurrent.CompletableFuture;

/** The side of a {@link Transport} that {@link Detours} watches and steers. Safe for any thread. */
public interface Wiring {
    /** In place of a relay's id. */
    int DIRECT = 0;

    /**
     * How this node's calls to another are doing on their present route. A wait is the age of the oldest bytes of a lane that are not known
     * to have arrived. It shows a queue in either direction as well as silence, but no slow handler.
     *
     * @param sentBytes since the route was chosen, as are {@code receivedBytes}
     */
    record Gauge(long urgentWaitMs, long dataWaitMs, long bulkWaitMs, long sentBytes, long receivedBytes) {
        public static final Gauge UNUSED = new Gauge(0, 0, 0, 0, 0);
    }

    Gauge gauge(int node);

    /**
     * From now on, calls and streams to the node pass through that relay. Those of the probes' lane never do.
     *
     * @param gently whether what is under way may finish on the old route
     */
    void route(int node, int via, boolean gently);

    /** Calls the node through that relay, whatever its route is, on a connection that carries nothing else. */
    <R> CompletableFuture<R> callAside(int node, int via, Request<R> request, long timeoutMs);

    /** Ends the connections of {@link #callAside}, and drops what they hold. */
    void closeAside(int node);
}
