package clickledger.cluster.compare;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.StateDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks a follower whether its work has kept up with the leader's. Its applied index doesn't tell, since a ledger makes its views
 * afterwards, in the background. It runs on the node's loop.
 */
final class SuccessorCheck {
    private static final long TIMEOUT_MS = 3000;

    /** For so long a yes holds. */
    private static final long FRESH_MS = 300;

    private final ShardId shard;
    private final NodeLoop loop;
    private final Shards shards;
    private final Set<Integer> beingAsked = new HashSet<>();
    private final Map<Integer, Long> freshUntilMs = new HashMap<>();

    SuccessorCheck(ShardId shard, NodeLoop loop, Shards shards) {
        this.shard = shard;
        this.loop = loop;
        this.shards = shards;
    }

    /** Whether the node has just said that it had the output that was then the newest. If not, it is asked about this one. */
    boolean hasMade(int node, StateDigest newest) {
        if (loop.elapsedMs() < freshUntilMs.getOrDefault(node, Long.MIN_VALUE)) {
            return true;
        }
        if (beingAsked.add(node)) {
            ReadDigests read = new ReadDigests(List.of(newest.name()));
            Futures.whenDone(loop.adopt(shards.callReplica(node, shard, read, TIMEOUT_MS)), (answer, failure) -> {
                beingAsked.remove(node);
                if (failure == null && hasReached(answer, newest)) {
                    freshUntilMs.put(node, loop.elapsedMs() + FRESH_MS);
                }
            });
        }
        return false;
    }

    /** One that began from a later checkpoint never makes it. */
    private static boolean hasReached(ReadDigests.Values answer, StateDigest output) {
        Long passedIndex = answer.passedIndex();
        return answer.byName().containsKey(output.name())
                || (passedIndex != null
                        && output.subject() instanceof StateDigest.Output(long index)
                        && passedIndex >= index);
    }
}
