package clickledger.server.audit;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Nodes 1 to 3, which serve every shard. Each gives its answer unless it has a refusal. */
final class ThreeNodes implements Shards {
    final Map<Integer, Refusal> refusals = new HashMap<>();
    final List<Integer> asked = new ArrayList<>();
    private final IntFunction<Object> answers;

    ThreeNodes(IntFunction<Object> answers) {
        this.answers = answers;
    }

    void beUnavailable(int node, String why) {
        refusals.put(node, new Refusal(Refusal.Code.UNAVAILABLE, why));
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        asked.add(node);
        return refusals.containsKey(node)
                ? CompletableFuture.failedFuture(refusals.get(node))
                : CompletableFuture.completedFuture((R) answers.apply(node));
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return List.of(3, 1, 2);
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        throw new AssertionError(request);
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        throw new AssertionError(request);
    }
}
