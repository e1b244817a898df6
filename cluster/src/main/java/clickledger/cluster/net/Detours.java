package clickledger.cluster.net;

import static clickledger.cluster.net.Wiring.DIRECT;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.Format;
import clickledger.core.io.FormatGate;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.Request.Lane;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's traffic round a bad link, through one other node. It gathers the evidence, and leaves the judgement to a {@link
 * RouteChoice} for each peer. Each node chooses for its own calls alone. It runs on the node's loop.
 */
public final class Detours {
    private static final Logger LOG = LoggerFactory.getLogger(Detours.class);
    private static final int MOST_ANSWER_BYTES = 4 << 20;

    private final Transport transport;
    private final Wiring wiring;
    private final Peers peers;
    private final NodeLoop loop;
    private final Map<Integer, RouteChoice> choices = new TreeMap<>();
    private final Map<Integer, Detour> detours = new ConcurrentHashMap<>();

    /** What is wrong with the direct link. */
    public enum Cause {
        SILENT,
        SLOW
    }

    public record Detour(int to, int via, Cause cause) {}

    /** Asks a node. */
    @Format(value = "net.read-detours", since = 5)
    public record Read() implements Request<Report> {}

    @Format(value = "net.detours", since = 5)
    public record Report(List<Detour> detours) {}

    @Format(value = "net.ping", since = 5)
    record Ping(Lane lane, byte[] ballast, int answerBytes) implements Request<Pong> {
        Ping(Lane lane) {
            this(lane, new byte[0], 0);
        }
    }

    @Format(value = "net.pong", since = 5)
    record Pong(byte[] ballast) {}

    /** Asks a would-be relay to ping that node. */
    @Format(value = "net.ping-onward", since = 5)
    record PingOnward(int node, Lane lane, boolean lastResort, long timeoutMs) implements Request<Pong> {}

    /** Starts to watch. */
    public Detours(Transport transport, Wiring wiring, Peers peers, NodeLoop loop) {
        this.transport = transport;
        this.wiring = wiring;
        this.peers = peers;
        this.loop = loop;
        transport.serve(
                Ping.class,
                (_, ping) -> CompletableFuture.completedFuture(
                        new Pong(new byte[Math.clamp(ping.answerBytes(), 0, MOST_ANSWER_BYTES)])));
        transport.serve(PingOnward.class, (_, asked) -> pingOnward(asked));
        transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(new Report(inUse())));
        loop.execute(this::lookForever);
    }

    /** Those by which a node answers. For any thread. */
    public List<Detour> inUse() {
        return detours.values().stream()
                .filter(detour -> peers.isUp(detour.to()))
                .sorted(Comparator.comparingInt(Detour::to))
                .toList();
    }

    private void lookForever() {
        loop.schedule(RouteChoice.LOOK_MS, this::lookForever);
        Directory directory = peers.directory();
        if (!directory.allows(FormatGate.DETOURS) || directory.shutOut().isDone()) {
            return;
        }
        List<Member> members = directory.members();
        if (choices.size() >= members.size()) {
            choices.keySet().removeIf(directory::hasRemoved);
            detours.keySet().removeIf(directory::hasRemoved);
        }
        for (Member member : members) {
            if (member.id() != peers.self()) {
                choices.computeIfAbsent(member.id(), node -> new RouteChoice(new MeansFor(node)))
                        .look(wiring.gauge(member.id()), peers.distanceMs());
            }
        }
    }

    private CompletableFuture<Pong> pingOnward(PingOnward asked) {
        return hasLink(asked.node(), asked.lane(), asked.lastResort())
                ? callDirectly(asked.node(), new Ping(asked.lane()), asked.timeoutMs())
                : CompletableFuture.failedFuture(new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        "node " + peers.self() + " has no sound link to node " + asked.node()));
    }

    /** A link that was left may have healed since, and be waiting for its trial. */
    private boolean hasLink(int node, Lane lane, boolean lastResort) {
        if (detours.containsKey(node)) {
            return lastResort;
        }
        Wiring.Gauge gauge = wiring.gauge(node);
        long waitMs = lane == Lane.URGENT ? gauge.urgentWaitMs() : gauge.dataWaitMs();
        return waitMs < RouteChoice.LATE_MS + peers.distanceMs();
    }

    /** Both legs of a tunnel are direct, whatever the routes are. */
    private CompletableFuture<Pong> callDirectly(int node, Request<Pong> request, long timeoutMs) {
        return detours.containsKey(node)
                ? wiring.callAside(node, DIRECT, request, timeoutMs)
                : transport.call(node, request, timeoutMs);
    }

    private final class MeansFor implements RouteChoice.Means {
        private final int node;

        MeansFor(int node) {
            this.node = node;
        }

        /** Each pair of nodes has its own order, so that the load of many links is spread. */
        @Override
        public List<Integer> relays(boolean lastResort) {
            List<Member> members = peers.directory().members();
            List<String> ends = members.stream()
                    .filter(member -> member.id() == node || member.id() == peers.self())
                    .map(Member::zone)
                    .toList();
            Predicate<Member> isNearAnEnd = member -> ends.contains(member.zone());
            boolean takesAny = lastResort || members.stream().allMatch(isNearAnEnd);
            Detour present = detours.get(node);
            return members.stream()
                    .filter(member -> takesAny || !isNearAnEnd.test(member))
                    .filter(member -> member.id() != node && member.id() != peers.self())
                    .filter(member -> present == null || member.id() != present.via())
                    .filter(member -> peers.isUp(member.id()) && hasLink(member.id(), Lane.URGENT, lastResort))
                    .sorted(Comparator.comparing((Member member) -> detours.containsKey(member.id()))
                            .thenComparing(isNearAnEnd::test)
                            .thenComparing(member -> peers.avoided().contains(member.id()))
                            .thenComparingLong(member -> placeOf(member.id())))
                    .map(Member::id)
                    .toList();
        }

        private long placeOf(int relay) {
            return new SplittableRandom((long) peers.self() << 40 | (long) node << 20 | relay).nextLong();
        }

        @Override
        public Future<?> ping(Lane lane, long timeoutMs) {
            return transport.call(node, new Ping(lane), timeoutMs);
        }

        @Override
        public Future<?> pingThrough(int relay, Lane lane, boolean lastResort, long timeoutMs) {
            return callDirectly(relay, new PingOnward(node, lane, lastResort, timeoutMs), timeoutMs);
        }

        @Override
        public Future<?> pingAside(int via, int sentBytes, int answerBytes, long timeoutMs) {
            return wiring.callAside(node, via, new Ping(Lane.BULK, new byte[sentBytes], answerBytes), timeoutMs);
        }

        @Override
        public void closeAside() {
            wiring.closeAside(node);
        }

        @Override
        public void found(Cause cause) {
            detours.computeIfPresent(node, (_, detour) -> new Detour(node, detour.via(), cause));
        }

        @Override
        public void move(int via, Cause cause, boolean gently) {
            if (via == DIRECT) {
                detours.remove(node);
                LOG.info("this node uses its direct link to node {} again", node);
            } else {
                detours.merge(node, new Detour(node, via, cause), (old, _) -> new Detour(node, via, old.cause()));
                LOG.warn(
                        "the route to node {} {}, so this node now reaches it through node {}",
                        node,
                        cause == Cause.SILENT ? "passes nothing" : "is lossy or too thin",
                        via);
            }
            peers.reroute(node, () -> wiring.route(node, via, gently));
        }
    }
}
