package clickledger.simulation.world;

import clickledger.cluster.net.Hello;
import clickledger.cluster.net.Transport;
import clickledger.cluster.net.Wiring;
import clickledger.core.replica.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;

/** One program's end of the simulated network. */
final class SimulatedTransport implements Transport {
    private final World world;
    private final Program program;
    private final SimulatedWiring wiring;
    private final Map<Class<?>, BiFunction<Integer, Object, CompletableFuture<?>>> handlers = new HashMap<>();

    SimulatedTransport(World world, Program program) {
        this.world = world;
        this.program = program;
        wiring = new SimulatedWiring(world, this);
    }

    Wiring wiring() {
        return wiring;
    }

    @Override
    public int self() {
        return program.node().id();
    }

    @Override
    public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
        return wiring.onRoute(node, request, call(wiring.use(node, request.lane()), request, timeoutMs));
    }

    <R> CompletableFuture<R> call(SimulatedNetwork.Path path, Request<R> request, long timeoutMs) {
        int node = path.to();
        program.checkAlive();
        program.node().promises().check(node, request);
        if (!knows(node)) {
            return SimulatedCaller.absent();
        }
        return world.network().call(path, request, timeoutMs, program.loop(), deliveryTo(node));
    }

    @Override
    public void send(int node, Request<?> request) {
        program.checkAlive();
        program.node().promises().check(node, request);
        if (knows(node)) {
            world.network().post(wiring.use(node, request.lane()), request, deliveryTo(node));
        }
    }

    @Override
    public void reset(int node) {}

    @Override
    public boolean isSilent(int node) {
        return world.network().isSilent(self(), node);
    }

    @Override
    public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
        handlers.put(type, (from, request) -> handler.handle(from, type.cast(request)));
    }

    Executor loop() {
        return program.loop();
    }

    CompletableFuture<?> dispatch(int from, Request<?> request) {
        var handler = handlers.get(request.getClass());
        if (handler != null) {
            return handler.apply(from, request);
        }
        return program.loop()
                .blocking(() -> world.service().answer(self(), request))
                .thenCompose(answer -> answer)
                .whenComplete((_, failure) -> Optional.ofNullable(failure).ifPresent(program::expect));
    }

    /** A node has no address for one that its roster lacks. */
    private boolean knows(int node) {
        return node == self() || program.roster().directory().find(node).isPresent();
    }

    private Function<Request<?>, CompletableFuture<?>> deliveryTo(int node) {
        if (node == self()) {
            return sent -> program.node().receive(callee -> callee.transport().dispatch(node, sent));
        }
        Hello hello = program.roster().directory().hello(world.spec().clusterId(), node);
        return sent -> world.machineAt(node).receive(callee -> {
            callee.conduct().greeted(hello);
            callee.roster().directory().admit(hello, sent);
            return callee.conduct()
                    .receive(hello, sent, () -> callee.transport().dispatch(self(), sent));
        });
    }
}
