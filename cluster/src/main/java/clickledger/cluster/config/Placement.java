package clickledger.cluster.config;

import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the replicas of a new cluster go: evenly over the nodes, and each shard's over as many zones as possible. Each
 * node works it out from the definition at every start, so its results must never change.
 */
public final class Placement {
    private final Map<ShardId, List<Integer>> nodesByShard = new HashMap<>();

    public Placement(ClusterSpec spec, List<Member> members, int replicas) {
        Map<Member, Integer> leads = new HashMap<>();
        for (ShardId.Kind kind : ShardId.Kind.values()) {
            Map<Member, Integer> leadsOfKind = new HashMap<>();
            Map<Member, Integer> holds = new HashMap<>();
            for (ShardId shard : spec.initialMap().shards(kind)) {
                Member leader = members.stream()
                        .min(fewest(leadsOfKind).thenComparing(fewest(leads)))
                        .orElseThrow();
                leads.merge(leader, 1, Integer::sum);
                leadsOfKind.merge(leader, 1, Integer::sum);
                List<Member> chosen = withFollowers(leader, members, replicas, holds);
                nodesByShard.put(shard, chosen.stream().map(Member::id).toList());
            }
        }
    }

    /** The shard's founding nodes. The first is the one that should lead it. */
    public List<Integer> nodes(ShardId shard) {
        return nodesByShard.getOrDefault(shard, List.of());
    }

    private static List<Member> withFollowers(
            Member leader, List<Member> members, int replicas, Map<Member, Integer> follows) {
        List<Member> chosen = new ArrayList<>(List.of(leader));
        Comparator<Member> newZoneFirst = Comparator.comparingLong(member -> chosen.stream()
                .filter(other -> other.zone().equals(member.zone()))
                .count());
        Comparator<Member> nextAfterLeader = Comparator.comparingInt(
                member -> Math.floorMod(members.indexOf(member) - members.indexOf(leader), members.size()));
        while (chosen.size() < replicas) {
            Member follower = members.stream()
                    .filter(member -> !chosen.contains(member))
                    .min(newZoneFirst.thenComparing(fewest(follows)).thenComparing(nextAfterLeader))
                    .orElseThrow();
            follows.merge(follower, 1, Integer::sum);
            chosen.add(follower);
        }
        return chosen;
    }

    private static Comparator<Member> fewest(Map<Member, Integer> counts) {
        return Comparator.comparingInt(member -> counts.getOrDefault(member, 0));
    }
}
