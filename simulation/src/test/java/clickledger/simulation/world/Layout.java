package clickledger.simulation.world;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a cluster's founders stand.
 *
 * @param zones of each node, in the order of ids
 * @param roundTripsMs between the zones a and b, a and c, and b and c, beyond the usual. None in one site
 */
public record Layout(List<String> zones, int replicas, List<Integer> roundTripsMs) {
    /** Up to four nodes keep three replicas, and more keep five. */
    public static Layout oneSite(int nodes) {
        return new Layout(
                IntStream.rangeClosed(1, nodes).mapToObj(id -> "zone" + id).toList(), nodes < 5 ? 3 : 5, List.of());
    }

    /** Takes a letter for each node, as in "aabbc". Two regions are near each other, and c is far. */
    public static Layout regions(String zones, int replicas) {
        return new Layout(List.of(zones.split("")), replicas, List.of(10, 60, 70));
    }

    public Layout withRoundTrips(List<Integer> ms) {
        return new Layout(zones, replicas, ms);
    }

    public String zoneOf(int node) {
        return zones.get(node - 1);
    }

    /** A machine that joins later, or a client, is near all. */
    int roundTripMs(int one, int other) {
        if (roundTripsMs.isEmpty()
                || Math.min(one, other) < 1
                || Math.max(one, other) > zones.size()
                || zoneOf(one).equals(zoneOf(other))) {
            return 0;
        }
        List<String> pair = List.of(zoneOf(one), zoneOf(other));
        return roundTripsMs.get(List.of("ab", "ac", "bc").indexOf(Collections.min(pair) + Collections.max(pair)));
    }
}
