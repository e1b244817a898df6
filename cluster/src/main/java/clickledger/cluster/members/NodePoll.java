package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The control leader's question to all nodes. */
final class NodePoll {
    private static final long TIMEOUT_MS = 1000;

    private NodePoll() {}

    /** The answers that came in time, by node. */
    static <R> CompletableFuture<Map<Integer, R>> ofThoseUp(Shards shards, Roster roster, Request<R> request) {
        Map<Integer, R> told = new TreeMap<>();
        List<Integer> asked =
                roster.members().stream().map(Member::id).filter(shards::isUp).toList();
        return Futures.each(
                        asked,
                        node -> shards.callNode(node, request, TIMEOUT_MS)
                                .thenAccept(answer -> told.put(node, answer))
                                .handle((_, _) -> Done.DONE))
                .thenApply(_ -> told);
    }
}
