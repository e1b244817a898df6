package clickledger.server.admin;

import clickledger.cluster.identity.FoundingState;
import clickledger.core.replica.Request;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.Route;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets an operator found a new cluster. Each node answers for itself, since no shard exists yet. */
public record FoundingRoutes(NodeServices node) {
    record Consent(@Nullable List<@Nullable String> disks) {}

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/founding", "Whether the cluster is founded, and with which disks")
                        .diagnoses()
                        .json(FoundingState.class, _ -> ask(new FoundingState.Read())),
                Route.post("/v1/founding", "Found the cluster with the disks that its first node has named")
                        .diagnoses()
                        .audited()
                        .takes(Consent.class)
                        .json(FoundingState.class, this::consent));
    }

    private CompletableFuture<FoundingState> consent(Call call) {
        List<@Nullable String> disks = call.json(Consent.class).disks();
        if (disks == null || disks.isEmpty() || disks.stream().anyMatch(Objects::isNull)) {
            throw Problem.invalid("disks must be the list that GET /v1/founding gives");
        }
        call.noteForAudit(disks.size() + " disks");
        return ask(new FoundingState.Consent(
                disks.stream().map(Objects::requireNonNull).toList()));
    }

    private CompletableFuture<FoundingState> ask(Request<FoundingState> request) {
        return node.transport().call(node.self(), request, NodeServices.READ_TIMEOUT_MS);
    }
}
