package clickledger.server.http;

import clickledger.core.model.ShardMap;
import clickledger.core.replica.Query;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The shards as one client's read reaches them: in its token's turn, and for as long as it is wanted. */
record CallersShards(Shards shards, Call call) implements Shards {
    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        // A route that gives a shard less than the usual time can do without its answer.
        long patienceMs = timeoutMs < NodeServices.READ_TIMEOUT_MS ? 0 : call.patienceMs();
        return call.whileWanted(() -> shards.callLeader(shard, inTurn(shard, request), timeoutMs, patienceMs));
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return call.whileWanted(() -> shards.callReplica(node, shard, inTurn(shard, request), timeoutMs));
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        return call.whileWanted(() -> shards.callNode(node, request, timeoutMs));
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return shards.servingNodes(shard);
    }

    @Override
    public Optional<ShardMap> heardMap() {
        return shards.heardMap();
    }

    @Override
    public boolean isAvoided(int node) {
        return shards.isAvoided(node);
    }

    /** The control shard answers from memory. */
    private <R> Request<R> inTurn(ShardId shard, Request<R> request) {
        return shard.equals(ShardId.CONTROL)
                ? request
                : new Query<>(call.caller().name(), request);
    }
}
