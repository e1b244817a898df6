package clickledger.cluster.config;

import clickledger.core.model.ClusterSpec;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What may be destroyed while every shard keeps a majority of its replicas.
 *
 * @param anyNodes how many of the nodes, whichever they are
 * @param anyZones how many of the zones, likewise
 * @param vitalZones the zones of several nodes that some shard can't do without
 */
public record Tolerance(int anyNodes, int ofNodes, int anyZones, List<String> vitalZones) {
    public static final int MAX_REPLICAS = 9;

    /** The fewest replicas that survive any minority of the nodes, and one on each of two. It may pass the limit. */
    public static int replicasForAnyMinority(int nodes) {
        return nodes < 3 ? nodes : (nodes - 1) / 2 * 2 + 1;
    }

    public static Tolerance of(ClusterSpec spec, List<Member> members, int replicas) {
        Placement placement = new Placement(spec, members, replicas);
        return of(spec.initialMap().allShards().stream().map(placement::nodes).toList(), members);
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
        Map<Integer, String> zones = members.stream().collect(Collectors.toMap(Member::id, Member::zone));
        int anyZones = groups.stream()
                .mapToInt(group -> spareZones(group, zones))
                .min()
                .orElse(0);
        return new Tolerance(anyNodes, members.size(), anyZones, vitalZones);
    }

    /**
     * The minority of the zones that would hold half of a shard's replicas or more, however evenly those are spread, as "zone a" or
     * "zones a and b". With the replicas for any minority of the nodes, no other number survives both.
     */
    public static Optional<String> sacrificedZones(List<Member> members, int replicas) {
        Map<String, Long> sizes =
                members.stream().collect(Collectors.groupingBy(Member::zone, TreeMap::new, Collectors.counting()));
        List<String> largestFirst = sizes.keySet().stream()
                .sorted(Comparator.comparing(sizes::get, Comparator.reverseOrder()))
                .toList();
        List<String> minority = largestFirst.subList(0, (sizes.size() - 1) / 2);
        long held = IntStream.range(0, members.size())
                .boxed()
                .flatMap(round -> largestFirst.stream().filter(zone -> sizes.getOrDefault(zone, 0L) > round))
                .limit(replicas)
                .filter(minority::contains)
                .count();
        return 2 * held < replicas
                ? Optional.empty()
                : Optional.of((minority.size() == 1 ? "zone " : "zones ") + String.join(" and ", minority));
    }

    /** The fewest replicas that survive any minority of the zones. */
    public static int replicasForAnyMinorityOfZones(List<Member> members) {
        return replicasForAnyMinority(
                (int) members.stream().map(Member::zone).distinct().count());
    }

    /** To follow "survives". */
    public String inWords() {
        if (anyNodes == 0) {
            return "the loss of no node";
        }
        int safe = replicasForAnyMinority(ofNodes);
        return "the loss of any " + anyNodes + " of " + ofNodes + " nodes"
                + (vitalZones.isEmpty()
                        ? ", or of any " + (anyZones > 1 ? anyZones + " zones" : "one zone")
                        : ", but not of zone " + String.join(" or ", vitalZones))
                + (anyNodes < safe / 2 && safe <= MAX_REPLICAS
                        ? "; for any " + safe / 2 + " nodes, run: clickledger nodes replicas " + safe
                        : "");
    }

    /** The zones that hold most of its replicas go first. */
    private static int spareZones(List<Integer> group, Map<Integer, String> zones) {
        Map<String, Long> held = group.stream()
                .collect(Collectors.groupingBy(
                        node -> zones.getOrDefault(node, Member.ownZone(node)), Collectors.counting()));
        long left = group.size();
        int spare = 0;
        for (long replicas :
                held.values().stream().sorted(Comparator.reverseOrder()).toList()) {
            left -= replicas;
            if (2 * left > group.size()) {
                spare++;
            }
        }
        return spare;
    }

    private static boolean isVital(List<Integer> zone, List<List<Integer>> groups) {
        return zone.size() > 1
                && groups.stream()
                        .anyMatch(group ->
                                2 * group.stream().filter(zone::contains).count() >= group.size());
    }
}
