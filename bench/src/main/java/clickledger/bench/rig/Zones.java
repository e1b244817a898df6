package clickledger.bench.rig;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Zones named a, b, c and so on, which take the nodes in the order of their ids.
 *
 * @param roundTripsMs one for all pairs, or one for each in the order a-b, a-c, ..., b-c, ...
 */
record Zones(List<Integer> sizes, List<Double> roundTripsMs) {
    private static final int MAX_ZONES = 8;

    Zones {
        if (sizes.size() < 2 || sizes.size() > MAX_ZONES || sizes.stream().anyMatch(size -> size < 1)) {
            throw new IllegalArgumentException(
                    "--zones takes the numbers of nodes in 2 to " + MAX_ZONES + " zones, such as 2,2,1");
        }
        int pairs = sizes.size() * (sizes.size() - 1) / 2;
        if (roundTripsMs.size() == 1) {
            roundTripsMs = Collections.nCopies(pairs, roundTripsMs.getFirst());
        }
        if (roundTripsMs.size() != pairs) {
            throw new IllegalArgumentException(
                    "--round-trip takes one time, or one for each of the " + pairs + " pairs of zones");
        }
    }

    static String nameOf(int zone) {
        return Character.toString('a' + zone);
    }

    int count() {
        return sizes.size();
    }

    int named(String name) {
        return IntStream.range(0, count())
                .filter(zone -> nameOf(zone).equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "there is no zone \"" + name + "\"; they are named from a to " + nameOf(count() - 1)));
    }

    /** For each node in turn. */
    List<String> names() {
        return IntStream.range(0, count())
                .boxed()
                .flatMap(zone -> Collections.nCopies(sizes.get(zone), nameOf(zone)).stream())
                .toList();
    }

    List<Integer> nodesOf(int zone) {
        int before = sizes.stream().limit(zone).mapToInt(Integer::intValue).sum();
        return IntStream.rangeClosed(before + 1, before + sizes.get(zone))
                .boxed()
                .toList();
    }

    double roundTripMs(int one, int other) {
        int low = Math.min(one, other);
        int high = Math.max(one, other);
        return low == high ? 0 : roundTripsMs.get(low * (2 * count() - low - 1) / 2 + high - low - 1);
    }
}
