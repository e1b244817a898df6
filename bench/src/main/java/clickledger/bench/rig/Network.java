package clickledger.bench.rig;

import clickledger.cli.api.Output;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The network between a benchmark's nodes and its senders. A site is a zone, or without zones one node. */
final class Network {
    private static final double LONGEST_ROUND_TRIP_MS = 10_000;

    /** Where some of the senders are, and the nodes that are there with them. */
    record Place(String zone, Runnable enter, List<String> urls) {}

    @Option(
            names = "--zones",
            split = ",",
            paramLabel = "N",
            description = "The nodes in zones a, b, c..., such as 2,2,1. Each has senders. Run it under unshare -rn.")
    List<Integer> zoneSizes = new ArrayList<>();

    @Option(
            names = "--round-trip",
            split = ",",
            paramLabel = "MS",
            description = {
                "Between any two nodes, and to the generator (none). Run it under unshare -rn.",
                "With --zones, between zones: one time, or one for each pair in the order a-b, a-c, b-c."
            })
    List<Double> roundTripsMs = List.of(0.0);

    @Option(names = "--tcp", paramLabel = "NAME", description = "Congestion control on those links (the machine's).")
    @Nullable
    String congestionControl;

    @Mixin
    LinkFaults linkFaults = new LinkFaults();

    private final Map<LinkFaults.Way, LinkQuality> faults = new ConcurrentHashMap<>();
    private List<List<Integer>> sites = List.of();
    private @Nullable PacketRelay relay;

    boolean isGiven() {
        return isZoned() || !roundTripsMs.equals(List.of(0.0)) || linkFaults.areGiven();
    }

    boolean isZoned() {
        return !zoneSizes.isEmpty();
    }

    /** For each node in turn, or empty. */
    List<String> zoneNames() {
        return isZoned() ? zones().names() : List.of();
    }

    /** {@code impaired} are the nodes whose own packets will be delayed or lost. */
    void plan(int nodes, List<Integer> impaired, boolean keepsCluster) {
        if (!roundTripsMs.stream().allMatch(ms -> ms >= 0 && ms <= LONGEST_ROUND_TRIP_MS)) {
            throw new IllegalArgumentException("--round-trip must be from 0 to 10,000 ms");
        }
        if (isGiven() && keepsCluster) {
            throw new IllegalArgumentException("--zones and --round-trip take no --keep");
        }
        if (isZoned()) {
            if (nodes != zoneNames().size() || !impaired.isEmpty()) {
                throw new IllegalArgumentException("--zones takes no other --nodes, and no --fault delay or loss");
            }
            var _ = linkFaults.among(zones());
            sites = IntStream.range(0, zoneSizes.size())
                    .mapToObj(zones()::nodesOf)
                    .toList();
        } else if (roundTripsMs.size() > 1 || linkFaults.areGiven()) {
            throw new IllegalArgumentException("--cut, --loss, --cap and several round trips need --zones");
        } else {
            sites = IntStream.rangeClosed(1, nodes)
                    .filter(id -> isGiven() || impaired.contains(id))
                    .mapToObj(List::of)
                    .toList();
        }
        if (!sites.isEmpty()) {
            PacketRelay.requireUnusedNamespace();
        }
    }

    /** Before the nodes start. */
    void prepare(ScratchCluster scratch) throws IOException {
        if (sites.isEmpty()) {
            return;
        }
        int outer = sites.size();
        LinkQuality[][] usual = new LinkQuality[outer + 1][outer + 1];
        for (int from = 0; from <= outer; from++) {
            for (int to = 0; to <= outer; to++) {
                usual[from][to] = LinkQuality.ofRoundTrip(roundTripMs(from, to));
            }
        }
        relay = new PacketRelay(
                sites.stream().map(ids -> nodes(scratch.cluster(), ids)).toList(),
                (from, to) ->
                        usual[from][to].and(faults.getOrDefault(new LinkFaults.Way(from, to), LinkQuality.PERFECT)),
                congestionControl);
        for (int site = 0; site < outer; site++) {
            for (int id : sites.get(site)) {
                scratch.launchUnder(id, relay.entrance(site));
            }
        }
    }

    /** With zones the outer site only starts and checks the cluster, so it is near all of them. */
    private double roundTripMs(int from, int to) {
        if (!isZoned()) {
            return roundTripsMs.getFirst();
        }
        return Math.max(from, to) == sites.size() ? 0 : zones().roundTripMs(from, to);
    }

    /** Empty without zones. */
    List<Place> places(LocalCluster cluster) {
        return IntStream.range(0, zoneSizes.size())
                .mapToObj(zone -> new Place(
                        Zones.nameOf(zone),
                        () -> Objects.requireNonNull(relay).enter(zone),
                        nodes(cluster, sites.get(zone)).stream()
                                .map(LocalNode::url)
                                .toList()))
                .toList();
    }

    /** For all that the node sends from now on. */
    void impair(int node, LinkQuality fault) {
        int site = sites.indexOf(List.of(node));
        IntStream.rangeClosed(0, sites.size()).forEach(to -> faults.put(new LinkFaults.Way(site, to), fault));
    }

    /** Completes once the links are whole again. */
    CompletableFuture<?> scheduleFaults(Duration at, Duration length, Output output) {
        if (!linkFaults.areGiven()) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(
                        () -> {
                            output.progress("the links fail");
                            faults.putAll(linkFaults.among(zones()));
                        },
                        NodeFault.after(at))
                .thenRunAsync(
                        () -> {
                            output.progress("the links are whole again");
                            faults.clear();
                        },
                        NodeFault.after(length));
    }

    private Zones zones() {
        return new Zones(zoneSizes, roundTripsMs);
    }

    private static List<LocalNode> nodes(LocalCluster cluster, List<Integer> ids) {
        return ids.stream().map(cluster::node).toList();
    }
}
