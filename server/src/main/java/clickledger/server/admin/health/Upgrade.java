package clickledger.server.admin.health;

import clickledger.cluster.members.ReleaseReport;
import clickledger.server.http.NodeServices;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How far an upgrade has come.
 *
 * @param formatVersion the newest that the cluster writes; null if no node has answered
 */
record Upgrade(@Nullable Integer formatVersion, State state, List<NodeRelease> nodes) {
    enum State {
        /** No node that answered speaks a newer format than the cluster writes. */
        NONE,
        /** Some do. The others run an older release, or are silent. */
        ROLLING,
        /** All do, so the upgrade can be finished. Until it is, each node can go back. */
        READY
    }

    /** All but the id is null for a silent node. */
    record NodeRelease(
            int id, @Nullable String release, @Nullable Integer newestFormat) {}

    static CompletableFuture<Upgrade> survey(NodeServices node) {
        return survey(
                node,
                node.nodes().get().stream().map(view -> view.member().id()).toList());
    }

    static CompletableFuture<Upgrade> survey(NodeServices node, List<Integer> ids) {
        return Survey.fromNodes(node, ids, new ReleaseReport.Read()).thenApply(reports -> of(ids, reports));
    }

    static Upgrade of(List<Integer> ids, Map<Integer, ReleaseReport> reports) {
        int written = reports.values().stream()
                .mapToInt(ReleaseReport::clusterFormat)
                .max()
                .orElse(0);
        long ahead = reports.values().stream()
                .filter(report -> report.newestFormat() > written)
                .count();
        State state = ahead == 0 ? State.NONE : ahead == ids.size() ? State.READY : State.ROLLING;
        List<NodeRelease> nodes = ids.stream()
                .map(id -> {
                    ReleaseReport report = reports.get(id);
                    return report == null
                            ? new NodeRelease(id, null, null)
                            : new NodeRelease(id, report.release(), report.newestFormat());
                })
                .toList();
        return new Upgrade(reports.isEmpty() ? null : written, state, nodes);
    }
}
