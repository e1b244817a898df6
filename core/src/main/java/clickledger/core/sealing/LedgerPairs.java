package clickledger.core.sealing;

import static clickledger.core.replica.Futures.each;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Gets what two replicas of a ledger shard agree on. Each call asks the next pair, so one bad replica holds nothing up. */
final class LedgerPairs {
    private final ReplicaContext context;
    private final Map<ShardId, Integer> turns = new HashMap<>();

    LedgerPairs(ReplicaContext context) {
        this.context = context;
    }

    /** A cluster of one node asks its only replica. */
    <R> CompletableFuture<R> ask(ShardId ledger, Request<R> request, String what, long timeoutMs) {
        List<Integer> serving =
                context.shards().servingNodes(ledger).stream().sorted().toList();
        if (serving.size() < Math.min(2, context.voters().size())) {
            return CompletableFuture.failedFuture(new Refusal(
                    Refusal.Code.CONFLICT, "no second replica of " + ledger + " serves to confirm its " + what));
        }
        int turn = turns.merge(ledger, 1, Integer::sum);
        List<Integer> pair = List.of(serving.get(turn % serving.size()), serving.get((turn + 1) % serving.size()));
        return each(pair, node -> context.shards().callReplica(node, ledger, request, timeoutMs))
                .thenApply(answers -> {
                    if (!answers.getFirst().equals(answers.getLast())) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                ledger + " has other " + what + " on node " + pair.getFirst() + " than on node "
                                        + pair.getLast());
                    }
                    return answers.getFirst();
                });
    }
}
