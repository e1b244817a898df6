package clickledger.core.sealing;

import static clickledger.core.replica.Futures.each;

import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Gets what two replicas of a ledger shard agree on. It asks all and takes the first two, so no other holds anything up. */
record LedgerPairs(ReplicaContext context) {
    /** A cluster of one node asks its only replica. */
    <R> CompletableFuture<R> ask(
            ShardId ledger, Request<R> request, Predicate<R> isTheLeaders, String what, long timeoutMs) {
        List<Integer> serving =
                context.shards().servingNodes(ledger).stream().sorted().toList();
        int needed = Math.min(2, context.voters().size());
        if (serving.size() < needed) {
            return CompletableFuture.failedFuture(new Refusal(
                    Refusal.Code.CONFLICT, "no second replica of " + ledger + " serves to confirm its " + what));
        }
        CompletableFuture<R> agreed = new CompletableFuture<>();
        SortedMap<Integer, R> answers = new TreeMap<>();
        List<String> failures = new ArrayList<>();
        CompletableFuture<?> all = each(
                serving,
                node -> context.shards()
                        .callReplica(node, ledger, request, timeoutMs)
                        .handle((answer, failure) -> {
                            if (failure != null) {
                                return failures.add("node " + node + ": "
                                        + Refusal.of(failure).getMessage());
                            }
                            answers.put(node, answer);
                            return Collections.frequency(answers.values(), answer) >= needed
                                    && isTheLeaders.test(answer)
                                    && agreed.complete(answer);
                        }));
        Futures.whenDone(all, (_, _) -> {
            String problem;
            if (answers.size() < needed) {
                problem = " lacks a second replica to confirm its " + what + "; " + String.join("; ", failures);
            } else if (new HashSet<>(answers.values()).size() == answers.size() && needed > 1) {
                problem =
                        " has other " + what + " on node " + answers.firstKey() + " than on node " + answers.lastKey();
            } else {
                problem = " has other " + what + " on two replicas than on its leader";
            }
            agreed.completeExceptionally(new Refusal(Refusal.Code.CONFLICT, ledger + problem));
        });
        return agreed;
    }
}
