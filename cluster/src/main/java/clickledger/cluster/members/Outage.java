package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** A failure of so many nodes that they will likely come back together, and that the others could not carry their replicas. */
final class Outage {
    private Outage() {}

    /** In words, if half of the nodes are down, or most of a zone of several. */
    static Optional<String> of(Roster roster, IntPredicate isUp) {
        List<Member> nodes =
                Roster.staying(roster.seats()).stream().map(Roster.Seat::member).toList();
        if (2 * down(nodes, isUp) >= nodes.size()) {
            return Optional.of("half of the cluster is out of reach");
        }
        return nodes.stream()
                .collect(Collectors.groupingBy(Member::zone, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(zone -> zone.size() > 1 && 2 * down(zone, isUp) > zone.size())
                .findFirst()
                .map(zone -> "most of zone " + zone.getFirst().zone() + " is out of reach");
    }

    private static long down(List<Member> nodes, IntPredicate isUp) {
        return nodes.stream().filter(node -> !isUp.test(node.id())).count();
    }
}
