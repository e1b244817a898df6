package clickledger.server.admin;

import clickledger.cluster.host.Doubts;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An operator's word that a node's disk is no old copy. It needs no quorum, since it is wanted only where there is none. */
public record TrustRoute(NodeServices node) {
    /** @param shards those in which the node was waiting, and now votes */
    record Trusted(int node, List<String> shards) {}

    public Route route() {
        return Route.post("/v1/nodes/{node}/trust", "Let a rebooted node vote without proof that its disk is current")
                .audited()
                .diagnoses()
                .json(Trusted.class, this::trust);
    }

    private CompletableFuture<Trusted> trust(Call call) {
        long asked = call.id("node");
        int id = node.nodes().get().stream()
                .map(view -> view.member().id())
                .filter(known -> known == asked)
                .findAny()
                .orElseThrow(() -> Problem.notFound("there is no node " + asked));
        call.noteForAudit("node " + id);
        return Doubts.ask(node.shards(), id, new Doubts.Word(), NodeServices.READ_TIMEOUT_MS)
                .thenApply(report -> new Trusted(
                        id, report.shards().stream().map(ShardId::toString).toList()));
    }
}
