package clickledger.client.http;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The nodes that a client may use, and the choice of one for each request. Thread-safe. */
final class Steering {
    /** A small sender keeps to one gateway, whose connections are then warm. With more under way it uses all. */
    private static final int MOST_AT_ONE_GATEWAY = 8;

    /** Each gateway sends a leader a message on every beat. From all nodes, those would cost it more than the requests that it is spared. */
    private static final int MOST_DETOURS = 6;

    /** Nodes whose distances differ by no more are in one place. */
    private static final long SAME_PLACE_NS = 5_000_000;

    private final List<NodeEndpoint> given;
    private final Function<BaseUrl, Optional<NodeEndpoint>> learn;
    private final AtomicInteger turns =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());
    private volatile View view;
    private volatile @Nullable NodeEndpoint gateway;

    private record View(Routes routes, List<NodeEndpoint> all, Map<Integer, NodeEndpoint> byId) {}

    /** {@code learn} makes an endpoint for a URL that the user did not give, if the token may go there. */
    Steering(List<NodeEndpoint> given, Function<BaseUrl, Optional<NodeEndpoint>> learn) {
        this.given = given;
        this.learn = learn;
        view = new View(Routes.NONE, given, Map.of());
    }

    Routes routes() {
        return view.routes;
    }

    List<NodeEndpoint> given() {
        return given;
    }

    List<NodeEndpoint> all() {
        return view.all;
    }

    /** Called from one thread. */
    void follow(Routes routes) {
        List<NodeEndpoint> before = view.all;
        List<NodeEndpoint> all = new ArrayList<>(given);
        Map<Integer, NodeEndpoint> byId = new TreeMap<>();
        for (Routes.Node node : routes.nodes) {
            before.stream()
                    .filter(known -> known.url.isSamePlaceAs(node.url()))
                    .findFirst()
                    .or(() -> learn.apply(node.url()))
                    .ifPresent(endpoint -> {
                        endpoint.advise(node.isReady());
                        byId.put(node.id(), endpoint);
                        if (!all.contains(endpoint)) {
                            all.add(endpoint);
                        }
                    });
        }
        given.stream().filter(node -> !byId.containsValue(node)).forEach(node -> node.advise(false));
        view = new View(routes, List.copyOf(all), byId);
        before.stream().filter(node -> !all.contains(node)).forEach(NodeEndpoint::disconnect);
    }

    /** The nodes that were learned stay, since all those that were given may have been replaced. */
    void forgetRoutes() {
        view = new View(Routes.NONE, view.all, Map.of());
    }

    /** The node whose capacity a request uses, whichever way it then takes. */
    NodeEndpoint destination(Way way) {
        NodeEndpoint leader = view.byId.get(way.leader());
        if (leader != null) {
            return leader;
        }
        if (way.kind() != Way.Kind.GATEWAY || !view.routes.areKnown()) {
            return next(way);
        }
        NodeEndpoint kept = gateway;
        if (kept == null || !kept.isGood()) {
            kept = next(way);
            gateway = kept;
        }
        return kept.batchesAsGateway() < MOST_AT_ONE_GATEWAY ? kept : next(way);
    }

    /** The node itself, or a gateway if it is better avoided. */
    NodeEndpoint wayTo(NodeEndpoint destination) {
        if (destination.isGood()) {
            return destination;
        }
        NodeEndpoint detour = nextThat(detoursTo(destination), NodeEndpoint::isGood);
        return detour != null ? detour : next(Way.NEXT_NODE);
    }

    /** The same for all clients. They lie opposite it in the order of ids, since its neighbours hold its replicas and take its leads. */
    private List<NodeEndpoint> detoursTo(NodeEndpoint destination) {
        List<NodeEndpoint> ring = new ArrayList<>(view.byId.values());
        Collections.rotate(ring, -ring.indexOf(destination) - ring.size() / 2);
        return ring.subList(0, Math.min(MOST_DETOURS, ring.size()));
    }

    /** One node may lead what most requests ask for, and has only its share of the connections. The others pass on the rest. */
    NodeEndpoint choose(Way way) {
        NodeEndpoint leader = view.byId.get(way.leader());
        if (leader == null) {
            return next(way);
        }
        NodeEndpoint node = wayTo(leader);
        NodeEndpoint free = node.hasQueue() ? nextThat(view.all, NodeEndpoint::isFree) : null;
        return free != null ? free : node;
    }

    /** A node asks the leader and its followers at once. A far leader would ask them only after the read had come all that way. */
    NodeEndpoint chooseForDashboard(Way way) {
        NodeEndpoint usual = choose(way);
        long nearNs = SAME_PLACE_NS
                + view.all.stream()
                        .filter(NodeEndpoint::healthy)
                        .mapToLong(NodeEndpoint::distanceNs)
                        .min()
                        .orElse(0);
        NodeEndpoint near = way.kind() == Way.Kind.LEADER
                        && usual.distanceNs() > nearNs
                        && usual.distanceNs() != Lateness.UNKNOWN_NS
                ? nextThat(view.all, node -> node.distanceNs() <= nearNs && node.isFree())
                : null;
        return near != null ? near : usual;
    }

    @Nullable
    NodeEndpoint freeNodeOtherThan(NodeEndpoint tried) {
        return nextThat(view.all, node -> !node.equals(tried) && node.isFree());
    }

    void failed(NodeEndpoint node) {
        if (node.equals(gateway)) {
            gateway = null;
        }
    }

    /** If no node is healthy, the next is tried anyway. */
    private NodeEndpoint next(Way way) {
        View now = view;
        List<NodeEndpoint> nodes = way.kind() == Way.Kind.GIVEN_NODE ? given : now.all;
        NodeEndpoint chosen = now.routes.areKnown() ? nextThat(nodes, NodeEndpoint::isGood) : null;
        if (chosen == null) {
            // A slow node's even share may be more than its connections can carry, and its queue would grow without
            // end.
            chosen = nextThat(nodes, node -> node.healthy() && !node.hasQueue());
        }
        if (chosen == null) {
            chosen = nextThat(nodes, NodeEndpoint::healthy);
        }
        return chosen != null ? chosen : nodes.get(Math.floorMod(turns.getAndIncrement(), nodes.size()));
    }

    private @Nullable NodeEndpoint nextThat(List<NodeEndpoint> nodes, Predicate<NodeEndpoint> fit) {
        int turn = turns.get();
        for (int skipped = 0; skipped < nodes.size(); skipped++) {
            NodeEndpoint node = nodes.get(Math.floorMod(turn + skipped, nodes.size()));
            if (fit.test(node)) {
                turns.addAndGet(skipped + 1);
                return node;
            }
        }
        return null;
    }
}
