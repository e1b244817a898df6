package clickledger.server.http;

import clickledger.cluster.net.Peers.NodeView;
import clickledger.core.replica.ShardId;
import java.util.List;

/**
 * How often a server may start a round; see {@link Beat}.
 *
 * @param quietWritesPerSecond up to this many writes at one node each leave at once
 * @param shortBeatMs the beat while writes are stored quickly
 * @param longBeatMs the beat otherwise
 * @param longestWayMs how long a write may travel: to a leader and back, and between that and its followers
 */
public record Tempo(double quietWritesPerSecond, long shortBeatMs, long longBeatMs, long longestWayMs) {
    private static final int SHORTEST_MS = 5;
    private static final int LONGEST_MS = 50;

    /** A shorter round trip may be the work of busy nodes in one site. */
    private static final int FAR_MS = 3;

    /** Over the whole cluster. Up to this rate, a beat would save fewer than half of the rounds. */
    private static final double QUIET_WRITES_A_BEAT = 1.9;

    /**
     * A round costs a node a call for each click shard, and a sync for each click replica that it has. The long beat holds it to 2,000
     * such calls a second, and both beats to 1,000 such syncs.
     */
    public static Tempo of(int nodes, int clickShards, int clickReplicasANode) {
        // Even, so that a node on the long beat sends together with those on the short one.
        long forCallsMs = 2L * Math.clamp(clickShards / 4, SHORTEST_MS, LONGEST_MS / 2);
        long forSyncsMs = Math.min(clickReplicasANode, LONGEST_MS / 2);
        long shortMs = Math.max(forSyncsMs, forCallsMs / 2);
        return new Tempo(QUIET_WRITES_A_BEAT * 1000 / shortMs / nodes, shortMs, Math.max(forSyncsMs, forCallsMs), 0);
    }

    /** For a node that is so far from the farthest other. */
    Tempo withRoundTrip(long farthestMs) {
        return new Tempo(quietWritesPerSecond, shortBeatMs, longBeatMs, farthestMs < FAR_MS ? 0 : 2 * farthestMs);
    }

    /** All nodes hear the same, and so keep the same beat. */
    public static Tempo of(NodeServices node) {
        List<NodeView> nodes = node.nodes().get();
        int mostReplicas = nodes.stream()
                .mapToInt(view -> (int) view.replicas().stream()
                        .filter(replica -> replica.shard().kind() == ShardId.Kind.CLICK)
                        .count())
                .max()
                .orElse(0);
        long farthestMs = nodes.stream()
                .mapToLong(view -> node.shards().roundTripMs(view.member().id()))
                .max()
                .orElse(0);
        return of(Math.max(1, nodes.size()), node.shardMap().clickShards().size(), mostReplicas)
                .withRoundTrip(farthestMs);
    }
}
