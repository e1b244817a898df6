package clickledger.cli.status;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One look at the cluster: its health, if a node answered, and the first thing that is wrong. */
public record Look(@Nullable JsonNode health, @Nullable String problem) {
    public static Look at(ClickLedgerClient client) {
        try {
            JsonNode health = client.get("/v1/health");
            Optional<String> problem = health.get("checks")
                    .valueStream()
                    .filter(check -> !check.get("ok").booleanValue())
                    .map(check -> "not " + check.get("name").stringValue() + ": "
                            + check.at("/problems/0").stringValue())
                    .findFirst();
            return new Look(health, problem.orElse(null));
        } catch (ApiException e) {
            // Waiting cures no wrong token.
            if (e.status() / 100 == 4) {
                throw e;
            }
            return new Look(null, "no node answers: " + e.getMessage());
        }
    }
}
