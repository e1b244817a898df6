package clickledger.cluster.config;

import clickledger.core.model.ClusterSpec;
import java.util.List;

/**
 * What may be destroyed while every shard keeps a majority of its replicas.
 *
 * @param anyNodes how many of the nodes, whichever they are
 * @param vitalZones the zones of several nodes that some shard can't do without
 */
public record Tolerance(int anyNodes, int ofNodes, List<String> vitalZones) {
    public static final int MAX_REPLICAS = 9;

    /** The fewest replicas that survive any minority of the nodes, and one on each of two. It may pass the limit. */
    public static int replicasForAnyMinority(int nodes) {
        return nodes < 3 ? nodes : (nodes - 1) / 2 * 2 + 1;
    }

    public static Tolerance of(ClusterSpec spec, List<Member> members, int replicas) {
        Placement placement = new Placement(spec, members, replicas);
        return of(spec.allShards().stream().map(placement::nodes).toList(), members);
    }

    /** Takes the ids of each shard's nodes. */
    public static Tolerance of(List<List<Integer>> groups, List<Member> members) {
        int anyNodes =
                groups.stream().mapToInt(group -> (group.size() - 1) / 2).min().orElse(0);
        List<String> vitalZones = members.stream()
                .map(Member::zone)
                .distinct()
                .filter(zone -> isVital(
                        members.stream()
                                .filter(member -> member.zone().equals(zone))
                                .map(Member::id)
                                .toList(),
                        groups))
                .toList();
        return new Tolerance(anyNodes, members.size(), vitalZones);
    }

    /** To follow "survives". */
    public String inWords() {
        if (anyNodes == 0) {
            return "the loss of no node";
        }
        int safe = replicasForAnyMinority(ofNodes);
        return "the loss of any " + anyNodes + " of " + ofNodes + " nodes"
                + (vitalZones.isEmpty()
                        ? ", or of any one zone"
                        : ", but not of zone " + String.join(" or ", vitalZones))
                + (anyNodes < safe / 2 && safe <= MAX_REPLICAS
                        ? "; for any " + safe / 2 + " nodes, run: clickledger nodes replicas " + safe
                        : "");
    }

    private static boolean isVital(List<Integer> zone, List<List<Integer>> groups) {
        return zone.size() > 1
                && groups.stream()
                        .anyMatch(group ->
                                2 * group.stream().filter(zone::contains).count() >= group.size());
    }
}
