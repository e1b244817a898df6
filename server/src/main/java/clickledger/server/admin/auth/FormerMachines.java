package clickledger.server.admin.auth;

import clickledger.cluster.net.Peers.NodeView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The machines that this node has seen removed or replaced. Nobody can call them, and they may not know, so they may still honour tokens. */
final class FormerMachines {
    private record Id(int node, int generation) {}

    private final Supplier<List<NodeView>> nodes;
    private final LongSupplier elapsedMs;
    private final Map<Id, Long> leftAtMs = new HashMap<>();
    private Set<Id> current = Set.of();

    FormerMachines(Supplier<List<NodeView>> nodes, LongSupplier elapsedMs) {
        this.nodes = nodes;
        this.elapsedMs = elapsedMs;
    }

    synchronized void look() {
        long nowMs = elapsedMs.getAsLong();
        Set<Id> before = current;
        current = nodes.get().stream()
                .map(view -> new Id(view.member().id(), view.member().generation()))
                .collect(Collectors.toSet());
        before.stream().filter(id -> !current.contains(id)).forEach(id -> leftAtMs.put(id, nowMs));
        leftAtMs.values().removeIf(atMs -> nowMs - atMs > CutOffTime.ALL_TOKENS_END_MS);
    }

    /** The nodes of those that left too recently to have stopped honouring tokens. */
    synchronized List<Integer> nodes() {
        look();
        return leftAtMs.keySet().stream().map(Id::node).toList();
    }
}
