package clickledger.server.admin.health;

import clickledger.cluster.aside.SetAside;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shows the rows that nodes have set aside after their shards lost history, and has them sent again or discarded. */
public record SetAsideRoutes(NodeServices node) {
    record SetAsideView(List<SetAsideOnNode> nodes) {}

    /** It has either a report, or the reason why the node gave none. */
    record SetAsideOnNode(
            int id,
            SetAside.@Nullable Report report,
            @Nullable String error) {}

    record Discarded(@Nullable Integer node, @Nullable Long id) {}

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/set-aside", "The rows that each node has set aside, and its latest resend")
                        .inspectsNodes()
                        .json(SetAsideView.class, _ -> askAll(new SetAside.Read())),
                Route.post("/v1/set-aside/resend", "Have each node begin to send again what it has set aside")
                        .audited()
                        .json(SetAsideView.class, _ -> askAll(new SetAside.Resend())),
                Route.post("/v1/set-aside/discard", "Delete one history that a node has set aside")
                        .audited()
                        .takes(Discarded.class)
                        .json(SetAsideView.class, this::discard));
    }

    private CompletableFuture<SetAsideView> discard(Call call) {
        Discarded wanted = call.json(Discarded.class);
        int nodeId = Values.required("node", wanted.node());
        long id = Values.required("id", wanted.id());
        call.noteForAudit("node " + nodeId + ", id " + id);
        if (!ids().contains(nodeId)) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "there is no node " + nodeId);
        }
        return node.shards()
                .callNode(nodeId, new SetAside.Discard(id), NodeServices.READ_TIMEOUT_MS)
                .thenCompose(_ -> askAll(new SetAside.Read()));
    }

    private CompletableFuture<SetAsideView> askAll(Request<SetAside.Report> request) {
        return Futures.each(
                        ids(),
                        id -> node.shards()
                                .callNode(id, request, NodeServices.READ_TIMEOUT_MS)
                                .handle((report, failure) -> new SetAsideOnNode(
                                        id,
                                        report,
                                        failure == null
                                                ? null
                                                : Refusal.of(failure).getMessage())))
                .thenApply(SetAsideView::new);
    }

    private List<Integer> ids() {
        return node.nodes().get().stream().map(view -> view.member().id()).toList();
    }
}
