package clickledger.server.admin.health;

import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.ShardId;
import java.util.List;

/** How many replicas in reach have a shard's old days, and how many are still copying them. One that is to be removed counts. */
record OldDayCopies(int whole, int underWay) {
    static OldDayCopies of(ShardId shard, List<NodeView> nodes) {
        List<ReplicaReport> replicas = nodes.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.shard().equals(shard))
                .toList();
        return new OldDayCopies(
                (int) replicas.stream().filter(ReplicaReport::hasOldFiles).count(),
                (int) replicas.stream().filter(ReplicaReport::lacksOldFiles).count());
    }

    /** Empty unless a replica is copying them. */
    String shortfall() {
        return underWay == 0
                ? ""
                : "the old days have " + whole + (whole == 1 ? " copy" : " copies") + " in reach, and " + underWay
                        + " under way";
    }
}
