package clickledger.server.admin.health;

import clickledger.cluster.net.AvoidedNodes;
import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.Peers.State;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Whether a load balancer should send this node requests. A shard that has no leader anywhere is no reason against it, or that
 * one shard would take all its nodes from the others.
 */
final class Ready {
    /** For so long a node that starts expects all its shards to find a leader. */
    private static final long START_MS = 60_000;

    private Ready() {}

    /** A node with no {@link #obstacle} serves, but others may still be the better choice. */
    static Optional<String> whyAvoided(List<NodeView> nodes, int self) {
        return nodes.stream()
                .filter(view -> view.member().id() == self)
                .findAny()
                .map(NodeView::avoided)
                .map(why -> "this node is avoided, because " + why.detail());
    }

    /**
     * Whoever restarts the nodes in turn stops the next once this one is ready, and this one may then have to lead. Ask only
     * until the node has been ready once, or another node's death would make this one unready.
     */
    static Optional<String> whyStillStarting(List<NodeView> nodes, int self, long runningMs) {
        return nodes.stream()
                .filter(view -> view.member().id() == self && runningMs < START_MS)
                .flatMap(view -> view.replicas().stream())
                .filter(ReplicaReport::building)
                .findFirst()
                .map(replica -> replica.shard() + " is building its table of ids");
    }

    static Optional<String> obstacle(List<NodeView> nodes, Set<ShardId> cutOffFrom, int self, long runningMs) {
        if (!cutOffFrom.isEmpty()) {
            return Optional.of("this node cannot reach the leader of "
                    + cutOffFrom.iterator().next());
        }
        NodeView own = nodes.stream()
                .filter(view -> view.member().id() == self)
                .findAny()
                .orElse(null);
        if (own == null) {
            return Optional.of("this node is catching up");
        }
        if (own.avoided() != null && own.avoided().kind() == AvoidedNodes.Kind.STOPPING) {
            return whyAvoided(nodes, self);
        }
        List<ShardId> leaderless = own.replicas().stream()
                .map(ReplicaReport::shard)
                .filter(shard -> ShardView.of(shard, nodes).leader() == null)
                .toList();
        boolean awaitsOnlyLeaders = runningMs >= START_MS
                && !leaderless.isEmpty()
                && own.replicas().stream()
                        .allMatch(replica -> replica.serving() || leaderless.contains(replica.shard()));
        if (own.state() != State.READY && !awaitsOnlyLeaders) {
            return Optional.of("this node is catching up");
        }
        boolean hearsMost =
                2 * nodes.stream().filter(view -> view.state() != State.DOWN).count() > nodes.size();
        boolean takesClicks = nodes.stream()
                .flatMap(view -> view.replicas().stream())
                .anyMatch(replica -> replica.leading() && replica.shard().kind() == ShardId.Kind.CLICK);
        return hearsMost && takesClicks
                ? Optional.empty()
                : leaderless.stream().findFirst().map(shard -> shard + " has no leader in reach");
    }
}
