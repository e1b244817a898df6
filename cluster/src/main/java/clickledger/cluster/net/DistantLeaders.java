package clickledger.cluster.net;

import clickledger.cluster.net.Peers.NodeView;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Tells a shard whose leader this node can't reach from one that has none: the first one's replicas go on applying entries. It runs on
 * the node's loop.
 */
final class DistantLeaders {
    /** Replicas may still apply what a leader left that is gone. And it is how long a sign of life counts. */
    private static final long PATIENCE_MS = 5000;

    private final Map<ShardId, Absence> absences = new HashMap<>();

    private static final class Absence {
        final long sinceMs;
        long appliedIndex;
        long livesUntilMs;

        Absence(long nowMs) {
            sinceMs = nowMs;
            livesUntilMs = nowMs;
        }
    }

    /** Gives the shards that go on under a leader out of reach. */
    Set<ShardId> look(List<NodeView> nodes, Predicate<ShardId> hasLeader, long nowMs) {
        Map<ShardId, Long> applied = nodes.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.serving() && !hasLeader.test(replica.shard()))
                .collect(Collectors.toMap(ReplicaReport::shard, ReplicaReport::appliedIndex, Math::max));
        absences.keySet().retainAll(applied.keySet());
        applied.forEach((shard, index) -> {
            Absence absence = absences.computeIfAbsent(shard, _ -> new Absence(nowMs));
            if (index > absence.appliedIndex && nowMs - absence.sinceMs >= PATIENCE_MS) {
                absence.livesUntilMs = nowMs + PATIENCE_MS;
            }
            absence.appliedIndex = Math.max(absence.appliedIndex, index);
        });
        return absences.entrySet().stream()
                .filter(absence -> nowMs < absence.getValue().livesUntilMs)
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }
}
