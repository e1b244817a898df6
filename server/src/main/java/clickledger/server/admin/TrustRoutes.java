package clickledger.server.admin;

import clickledger.cluster.host.Doubts;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An operator's word that a node's disk is no old copy. It needs no quorum, since it is wanted only where there is none. It names
 * one run of the node, since a request can wait in a paused node or a proxy until another disk has been put in.
 */
public record TrustRoutes(NodeServices node) {
    private static final String PATH = "/v1/nodes/{node}/trust";

    /** @param runningMs for how long that run has lasted */
    record NodeRun(int node, String run, long runningMs) {}

    record Word(@Nullable String run) {}

    /** @param shards those in which the node was waiting, and now votes */
    record Trusted(int node, List<String> shards) {}

    public List<Route> routes() {
        return List.of(
                Route.get(PATH, "The present run of a node, which a word of trust must name")
                        .diagnoses()
                        .json(NodeRun.class, this::run),
                Route.post(PATH, "Let a rebooted node vote without proof that its disk is current")
                        .audited()
                        .diagnoses()
                        .takes(Word.class)
                        .json(Trusted.class, this::trust));
    }

    private CompletableFuture<NodeRun> run(Call call) {
        int id = nodeOf(call);
        return ask(id, new Doubts.ReadRun()).thenApply(run -> new NodeRun(id, run.id(), run.ageMs()));
    }

    private CompletableFuture<Trusted> trust(Call call) {
        int id = nodeOf(call);
        call.noteForAudit("node " + id);
        String run = call.body().length() == 0 ? null : call.json(Word.class).run();
        if (run == null) {
            throw Problem.invalid("the body must name the run that GET /v1/nodes/" + id + "/trust gives");
        }
        return ask(id, new Doubts.Word(run))
                .thenApply(report -> new Trusted(
                        id, report.shards().stream().map(ShardId::toString).toList()));
    }

    private int nodeOf(Call call) {
        long asked = call.id("node");
        return node.nodes().get().stream()
                .map(view -> view.member().id())
                .filter(known -> known == asked)
                .findAny()
                .orElseThrow(() -> Problem.notFound("there is no node " + asked));
    }

    private <R> CompletableFuture<R> ask(int id, Request<R> request) {
        return node.shards().callNode(id, request, NodeServices.READ_TIMEOUT_MS);
    }
}
