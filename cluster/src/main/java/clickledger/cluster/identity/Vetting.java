package clickledger.cluster.identity;

import clickledger.cluster.identity.Witness.Testimony;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The transport for Raft. It carries nothing to or from a node until that node has said what it remembers of this one,
 * nor while that contradicts a replica here. A node that was out of reach at the start may be the only one to know that
 * this disk is old, and must not make a majority with it.
 */
public final class Vetting implements Transport {
    private final Transport transport;

    /** Each node's first answer, which it gave before it heard any mark of this process. */
    private final Map<Integer, Testimony> testimonies = new ConcurrentHashMap<>();

    /** What each replica's disk held when this process first believed it. */
    private final Map<ShardId, Mark> believed = new ConcurrentHashMap<>();

    private final Map<Integer, Boolean> cleared = new ConcurrentHashMap<>();

    Vetting(Transport transport) {
        this.transport = transport;
    }

    boolean hasHeard(int node) {
        return testimonies.containsKey(node);
    }

    synchronized void heard(int node, Testimony testimony) {
        testimonies.putIfAbsent(node, testimony);
        review();
    }

    /** Believes the disk for as long as no node contradicts it, or says which one does. */
    synchronized Optional<String> believe(ShardId shard, Mark onDisk) {
        believed.merge(shard, onDisk, (first, now) -> first.incarnation() == now.incarnation() ? first : now);
        review();
        return objection(shard);
    }

    /** Notes that the replica's log is gone, or will never vote again. */
    public synchronized void disown(ShardId shard) {
        believed.remove(shard);
        review();
    }

    /** Says why a replica that was believed must give up its vote after all, if it must. */
    public Optional<String> objection(ShardId shard) {
        Mark onDisk = believed.get(shard);
        return testimonies.entrySet().stream()
                .filter(testimony -> onDisk != null && testimony.getValue().contradicts(shard, onDisk))
                .findFirst()
                .map(testimony -> "node " + testimony.getKey() + " has seen it further than " + onDisk);
    }

    @Override
    public int self() {
        return transport.self();
    }

    @Override
    public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
        return isCleared(node) ? transport.call(node, request, timeoutMs) : refused(node);
    }

    @Override
    public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
        transport.serve(type, (from, request) -> isCleared(from) ? handler.handle(from, request) : refused(from));
    }

    private void review() {
        testimonies.forEach((node, testimony) -> cleared.put(
                node,
                believed.entrySet().stream().noneMatch(mark -> testimony.contradicts(mark.getKey(), mark.getValue()))));
    }

    private boolean isCleared(int node) {
        return node == self() || cleared.getOrDefault(node, false);
    }

    private <R> CompletableFuture<R> refused(int node) {
        return CompletableFuture.failedFuture(new Refusal(
                Refusal.Code.UNAVAILABLE, "node " + node + " has not vouched for the disk of node " + self()));
    }
}
