package clickledger.cluster.net;

import static clickledger.cluster.net.Wiring.DIRECT;

import clickledger.cluster.config.Member;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.Request.Lane;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** This node's links to the others, by the route to each. Safe for any thread. */
final class PeerRoutes {
    interface Links {
        Link create(Member member, int via, Lane lane);
    }

    /** A node's new machine gets connections of its own. */
    private record Machine(Member member, int generation) {}

    private record Aside(int node, int via) {}

    private final Directory directory;
    private final Links links;
    private final Map<Integer, Integer> relays = new ConcurrentHashMap<>();
    private final Map<Machine, PeerRoute> routes = new ConcurrentHashMap<>();

    /** They time the link itself, so they never go round it. */
    private final Map<Machine, Link> probes = new ConcurrentHashMap<>();

    private final Map<Aside, Link> asides = new ConcurrentHashMap<>();

    PeerRoutes(Directory directory, Links links) {
        this.directory = directory;
        this.links = links;
    }

    static Refusal noMember(int node) {
        return new Refusal(Refusal.Code.UNAVAILABLE, "node " + node + " is not a member");
    }

    Link link(int node, Request<?> request, boolean wantsAnswer) {
        Machine machine = machineOf(node).orElseThrow(() -> noMember(node));
        if (request.lane() == Lane.PROBE) {
            return probes.computeIfAbsent(machine, known -> links.create(known.member(), DIRECT, Lane.PROBE));
        }
        PeerRoute route = routes.get(machine);
        return (route == null ? open(machine) : route).of(request, wantsAnswer);
    }

    /** Empty unless it has been used. */
    Optional<PeerRoute> find(int node) {
        return machineOf(node).map(routes::get);
    }

    int via(int node) {
        return relays.getOrDefault(node, DIRECT);
    }

    synchronized void change(int node, int via, boolean gently) {
        relays.put(node, via);
        for (Machine machine : List.copyOf(routes.keySet())) {
            PeerRoute old = machine.member().id() == node ? routes.remove(machine) : null;
            if (old != null) {
                old.retire(gently);
            }
        }
    }

    void reset(int node) {
        routes.forEach((machine, route) -> {
            if (machine.member().id() == node) {
                route.reset();
            }
        });
        probes.forEach((machine, link) -> {
            if (machine.member().id() == node) {
                link.reset();
            }
        });
    }

    Link aside(int node, int via) {
        Member member = directory.find(node).orElseThrow(() -> noMember(node));
        return asides.computeIfAbsent(new Aside(node, via), _ -> links.create(member, via, Lane.BULK));
    }

    void closeAside(int node) {
        for (Aside aside : List.copyOf(asides.keySet())) {
            Link link = aside.node() == node ? asides.remove(aside) : null;
            if (link != null) {
                link.retire(0);
            }
        }
    }

    private synchronized PeerRoute open(Machine machine) {
        int via = via(machine.member().id());
        return routes.computeIfAbsent(
                machine, _ -> PeerRoute.of(lane -> links.create(machine.member(), via, lane), via != DIRECT));
    }

    private Optional<Machine> machineOf(int node) {
        return directory.find(node).map(member -> new Machine(member, directory.generation(node)));
    }
}
