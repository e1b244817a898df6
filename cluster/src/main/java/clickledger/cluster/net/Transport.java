package clickledger.cluster.net;

import clickledger.core.replica.Request;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Carries requests between the nodes of one cluster. Futures complete on shared threads, which must not block. */
public interface Transport {
    /** Answers one type of request. It is called on a network thread, in the order of arrival on a lane. */
    interface Handler<Q, R> {
        CompletableFuture<R> handle(int fromNode, Q request);
    }

    int self();

    /**
     * Sends a request once, to this node too. Fails with a {@link clickledger.core.replica.Refusal}: the handler's,
     * {@code UNAVAILABLE} or {@code OVERLOADED} if it was certainly not sent, and otherwise {@code UNKNOWN}.
     */
    <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs);

    /** Sends a request once, and wants no answer. It is dropped if it can't leave soon. */
    void send(int node, Request<?> request);

    /**
     * Asks another node for a file of that size. Empty if this transport has no stream to spare.
     *
     * @param patienceMs how long the node may be silent
     */
    default Optional<Inflow> stream(int node, Request<Outflow> request, long sizeBytes, long patienceMs) {
        return Optional.empty();
    }

    /** Drops the connections to a node that has gone silent, failing their calls. */
    void reset(int node);

    /** Whether the data lane to that node passes nothing, even on new connections. */
    default boolean isSilent(int node) {
        return false;
    }

    <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler);
}
