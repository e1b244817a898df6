package clickledger.simulation.world;

import clickledger.cluster.net.Wiring;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.Request.Lane;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One program's routes. It has no connections to probe, so a lane waits from its first message on a path that holds it up. */
final class SimulatedWiring implements Wiring {
    private final World world;
    private final SimulatedTransport transport;
    private final Map<Integer, Route> routes = new HashMap<>();

    private static final class Route {
        final SimulatedNetwork.Path path;
        final Map<Lane, Long> waitingSinceMs = new EnumMap<>(Lane.class);
        final Map<Long, CompletableFuture<?>> calls = new LinkedHashMap<>();
        long begun;
        long answers;

        Route(SimulatedNetwork.Path path) {
            this.path = path;
        }
    }

    SimulatedWiring(World world, SimulatedTransport transport) {
        this.world = world;
        this.transport = transport;
    }

    /** The path of a message that leaves now. */
    SimulatedNetwork.Path use(int node, Lane lane) {
        if (lane == Lane.PROBE || node == transport.self()) {
            return path(node, DIRECT);
        }
        Route route = routeTo(node);
        if (isHeldUp(route.path, lane)) {
            route.waitingSinceMs.putIfAbsent(lane, world.scheduler().nowMs());
        }
        return route.path;
    }

    /** Has the call fail if its route is given up. */
    <R> CompletableFuture<R> onRoute(int node, Request<R> request, CompletableFuture<R> call) {
        if (request.lane() != Lane.PROBE && node != transport.self()) {
            Route route = routeTo(node);
            long number = route.begun++;
            route.calls.put(number, call);
            var _ = call.handle((_, failure) -> {
                route.answers += failure == null ? 1 : 0;
                return route.calls.remove(number);
            });
        }
        return call;
    }

    @Override
    public Gauge gauge(int node) {
        Route route = routeTo(node);
        route.waitingSinceMs.keySet().removeIf(lane -> !isHeldUp(route.path, lane));
        return new Gauge(waitMs(route, Lane.URGENT), waitMs(route, Lane.DATA), 0, 0, route.answers);
    }

    @Override
    public void route(int node, int via, boolean gently) {
        Route old = routeTo(node);
        routes.put(node, new Route(path(node, via)));
        if (!gently) {
            transport
                    .loop()
                    .execute(() -> List.copyOf(old.calls.values())
                            .forEach(
                                    call -> call.completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "rerouted"))));
        }
    }

    @Override
    public <R> CompletableFuture<R> callAside(int node, int via, Request<R> request, long timeoutMs) {
        return transport.call(path(node, via), request, timeoutMs);
    }

    @Override
    public void closeAside(int node) {}

    private Route routeTo(int node) {
        return routes.computeIfAbsent(node, _ -> new Route(path(node, DIRECT)));
    }

    private SimulatedNetwork.Path path(int node, int via) {
        return via == DIRECT
                ? SimulatedNetwork.Path.direct(transport.self(), node)
                : new SimulatedNetwork.Path(
                        transport.self(),
                        via,
                        node,
                        onward -> world.node(via).program().ifPresent(relay -> relay.run(onward)));
    }

    private boolean isHeldUp(SimulatedNetwork.Path path, Lane lane) {
        return !runs(path.to())
                || (path.via() != DIRECT && !runs(path.via()))
                || world.network().holdsUp(path, lane);
    }

    private boolean runs(int id) {
        return id <= world.nodes().size() && world.node(id).running();
    }

    private long waitMs(Route route, Lane lane) {
        long nowMs = world.scheduler().nowMs();
        return nowMs - route.waitingSinceMs.getOrDefault(lane, nowMs);
    }
}
