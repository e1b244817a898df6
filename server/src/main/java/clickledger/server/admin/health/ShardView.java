package clickledger.server.admin.health;

import clickledger.cluster.net.Peers.NodeView;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's replicas by node id, from heartbeats. The leader and the voters are those of the highest term.
 *
 * @param present those that serve, or whose own log names them as voters. After a restart, none serves without a leader
 * @param computing those that serve and apply the log. The others that serve only store it, or are {@code warming}
 */
public record ShardView(
        @Nullable Integer leader,
        List<Integer> voters,
        List<Integer> serving,
        List<Integer> present,
        List<Integer> computing,
        List<Integer> warming) {
    public static ShardView of(ShardId shard, List<NodeView> nodes) {
        Integer leader = null;
        long term = -1;
        List<Integer> voters = List.of();
        List<Integer> serving = new ArrayList<>();
        List<Integer> present = new ArrayList<>();
        List<Integer> computing = new ArrayList<>();
        List<Integer> warming = new ArrayList<>();
        for (NodeView view : nodes) {
            for (ReplicaReport replica : view.replicas()) {
                if (!replica.shard().equals(shard)) {
                    continue;
                }
                if (replica.serving()) {
                    serving.add(view.member().id());
                }
                if (replica.computes()) {
                    computing.add(view.member().id());
                } else if (replica.warming()) {
                    warming.add(view.member().id());
                }
                if (replica.serving() || replica.voters().contains(view.member().id())) {
                    present.add(view.member().id());
                }
                if (replica.term() > term || (replica.term() == term && replica.leading())) {
                    term = replica.term();
                    voters = replica.voters();
                    leader = replica.leading() ? view.member().id() : null;
                }
            }
        }
        return new ShardView(leader, voters, serving, present, computing, warming);
    }

    List<Integer> storing() {
        return serving.stream()
                .filter(node -> !computing.contains(node) && !warming.contains(node))
                .toList();
    }

    /** How many more may stop before it lacks a majority. */
    int spareVoters() {
        return servingVoters() - (voters.size() / 2 + 1);
    }

    public int servingVoters() {
        return (int) voters.stream().filter(serving::contains).count();
    }
}
