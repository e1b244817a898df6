package clickledger.server.admin.health;

import clickledger.cluster.net.Peers;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Route;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells a client where to send, from this node's heartbeats. It asks nobody, so it is cheap and needs no quorum. */
public record RoutesRoute(NodeServices node) {
    /**
     * Hints, since any node takes any request.
     *
     * @param node the one that answers
     */
    record Routes(int node, List<RoutedNode> nodes, List<LedRange> clicks, List<LedRange> advertisers) {}

    record RoutedNode(int id, String url, Availability state) {}

    enum Availability {
        READY,
        CATCHING_UP,
        DOWN,
        SLOW,
        DRAINING,
        STOPPING
    }

    /**
     * The keys from this one up to the next range's.
     *
     * @param node null while no leader is known
     */
    record LedRange(long from, @Nullable Integer node) {}

    /** Advertisers are outsiders, who have no business with the nodes' addresses. */
    public Route route() {
        return Route.get("/v1/routes", "Which nodes to use, and which leads each id")
                .keepsClicksComing()
                .allow(Role.INGEST, Role.FRAUD, Role.FINANCE, Role.SPEND, Role.CREDITS, Role.BUDGETS, Role.BACKUP)
                .json(Routes.class, _ -> CompletableFuture.completedFuture(routes()));
    }

    private Routes routes() {
        ShardMap map = node.shardMap();
        List<Peers.NodeView> views = node.nodes().get();
        List<RoutedNode> nodes = views.stream()
                .map(view -> new RoutedNode(view.member().id(), view.member().url(), stateOf(view)))
                .toList();
        return new Routes(
                node.self(), nodes, ranges(map, map.clickShards(), views), ranges(map, map.ledgerShards(), views));
    }

    private static Availability stateOf(Peers.NodeView view) {
        if (view.avoided() != null) {
            return switch (view.avoided().kind()) {
                case SLOW -> Availability.SLOW;
                case DRAINING -> Availability.DRAINING;
                case STOPPING -> Availability.STOPPING;
            };
        }
        return switch (view.state()) {
            case DOWN -> Availability.DOWN;
            case CATCHING_UP -> Availability.CATCHING_UP;
            case READY -> Availability.READY;
        };
    }

    private static List<LedRange> ranges(ShardMap map, List<ShardId> shards, List<Peers.NodeView> views) {
        return shards.stream()
                .map(shard -> new LedRange(
                        map.rangeOf(shard).from(), ShardView.of(shard, views).leader()))
                .sorted(Comparator.comparingLong(LedRange::from))
                .toList();
    }
}
