package clickledger.bench.rig;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** What happens to the links between zones during a benchmark. */
final class LinkFaults {
    record Way(int from, int to) {}

    @Option(
            names = "--cut",
            split = ",",
            paramLabel = "LINK",
            description = "Lose all packets: a-b both ways, a:b only from a to b, or a on all links of that zone.")
    List<String> cuts = new ArrayList<>();

    @Option(names = "--loss", split = ",", paramLabel = "LINK=PERCENT", description = "Lose some, such as a-b=1.")
    Map<String, Double> lossPercents = new LinkedHashMap<>();

    @Option(names = "--cap", split = ",", paramLabel = "LINK=MBIT", description = "Cap each way, such as a-b=50.")
    Map<String, Double> capsMbit = new LinkedHashMap<>();

    boolean areGiven() {
        return !cuts.isEmpty() || !lossPercents.isEmpty() || !capsMbit.isEmpty();
    }

    Map<Way, LinkQuality> among(Zones zones) {
        Map<Way, LinkQuality> faults = new HashMap<>();
        cuts.forEach(link -> add(faults, waysOf(link, zones), LinkQuality.losing(1)));
        lossPercents.forEach((link, percent) -> {
            if (!(percent >= 0 && percent <= 100)) {
                throw new IllegalArgumentException("--loss must be from 0 to 100 percent");
            }
            add(faults, waysOf(link, zones), LinkQuality.losing(percent / 100));
        });
        capsMbit.forEach((link, mbit) -> {
            if (!(mbit >= 1)) {
                throw new IllegalArgumentException("--cap must be at least 1 Mbit/s");
            }
            add(faults, waysOf(link, zones), LinkQuality.cappedAt(mbit));
        });
        return faults;
    }

    private static void add(Map<Way, LinkQuality> faults, List<Way> ways, LinkQuality fault) {
        ways.forEach(way -> faults.merge(way, fault, LinkQuality::and));
    }

    private static List<Way> waysOf(String link, Zones zones) {
        String[] ends = link.split("[-:]", 2);
        int from = zones.named(ends[0]);
        List<Integer> others = ends.length == 2
                ? List.of(zones.named(ends[1]))
                : IntStream.range(0, zones.count())
                        .filter(zone -> zone != from)
                        .boxed()
                        .toList();
        if (others.contains(from)) {
            throw new IllegalArgumentException("the link " + link + " must join two zones");
        }
        List<Way> ways = new ArrayList<>();
        for (int to : others) {
            ways.add(new Way(from, to));
            if (!link.contains(":")) {
                ways.add(new Way(to, from));
            }
        }
        return ways;
    }
}
