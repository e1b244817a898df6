package clickledger.server.http;

import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.Transport;
import clickledger.core.io.FormatGate;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What routes may use of their node.
 *
 * @param forTests whether generated traffic may be sent to the cluster
 * @param nodes every node as this one last heard it, which needs no quorum
 * @param cutOffFrom the shards that go on under a leader which this node can't reach
 * @param gates which of them this node has heard to be open
 * @param metrics what {@code /metrics} shows
 */
public record NodeServices(
        ClusterSpec spec,
        boolean forTests,
        Shards shards,
        Transport transport,
        Supplier<List<NodeView>> nodes,
        Supplier<Set<ShardId>> cutOffFrom,
        Predicate<FormatGate> gates,
        PrometheusRegistry metrics) {
    /** Long enough to ride out an election. */
    public static final long READ_TIMEOUT_MS = 4_000;

    public ShardMap shardMap() {
        return shards.heardMap().orElseGet(spec::initialMap);
    }

    public int self() {
        return transport.self();
    }

    /** The same for one client's read, which then takes turns with its token's others, and stops when the client has gone. */
    public NodeServices forCall(Call call) {
        return new NodeServices(
                spec, forTests, new CallersShards(shards, call), transport, nodes, cutOffFrom, gates, metrics);
    }

    public boolean allows(FormatGate gate) {
        return gates.test(gate);
    }

    /** Fails with {@code NOT_FOUND} unless the name is that of one of the shards. */
    public ShardId shardNamed(String name, List<ShardId> shards) {
        return shards.stream()
                .filter(shard -> shard.toString().equals(name))
                .findAny()
                .orElseThrow(() -> new Refusal(
                        Refusal.Code.NOT_FOUND,
                        "shard must be one of " + shards.getFirst() + " to " + shards.getLast()));
    }

    /** Asks a shard's leader on behalf of a waiting client. */
    public <R> CompletableFuture<R> ask(ShardId shard, Request<R> request) {
        return shards.callLeader(shard, request, READ_TIMEOUT_MS);
    }

    /** Does work that goes by the map. If a click shard refuses it for that, this node has a newer map by then, and does it once more. */
    public <R> CompletableFuture<R> byMap(Function<ShardMap, CompletableFuture<R>> work) {
        return work.apply(shardMap())
                .exceptionallyCompose(failure -> Refusal.of(failure).code() == Refusal.Code.MOVED
                        ? work.apply(shardMap())
                        : CompletableFuture.failedFuture(failure));
    }

    public <R> CompletableFuture<R> askOwner(String clickId, Request<R> request) {
        return byMap(map -> ask(map.clickShardOf(clickId), request));
    }

    public <R> CompletableFuture<R> askLedger(long advertiserId, Request<R> request) {
        return ask(shardMap().ledgerShardOf(advertiserId), request);
    }
}
