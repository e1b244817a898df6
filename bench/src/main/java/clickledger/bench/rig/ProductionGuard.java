package clickledger.bench.rig;

import clickledger.cli.api.ClusterOptions;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Generated clicks are billed like any others, and can't be taken back. So no option sends them to production. */
final class ProductionGuard {
    /** What a server without a status route answers, if it is not a success that isn't JSON. */
    private static final Set<Integer> NO_SUCH_ROUTE = Set.of(200, 204, 404, 405, 501);

    private ProductionGuard() {}

    /** Passes only a cluster for tests or, with {@code anyServer}, a server that has shown itself to be no cluster. */
    static void check(ClusterOptions cluster, boolean anyServer) throws IOException {
        if (cluster.isLocal()) {
            return;
        }
        JsonNode status;
        try (ClickLedgerClient client = cluster.client().open()) {
            status = client.get("/v1/status");
        } catch (ApiException e) {
            if (anyServer && NO_SUCH_ROUTE.contains(e.status())) {
                return;
            }
            throw e;
        }
        if (status.has("cluster_id") && !status.path("for_tests").asBoolean(false)) {
            throw new IllegalArgumentException(
                    "cluster " + status.required("cluster_id").asString()
                            + " is for production, and would bill the generated clicks; use a local cluster, or one made with"
                            + " init --set purpose=test");
        }
    }
}
